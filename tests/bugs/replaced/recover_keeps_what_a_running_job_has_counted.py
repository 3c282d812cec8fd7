"""`recover` doesn't replace what a running job has counted with a returning node's smaller result."""

from release_lab import *

lab = Lab(3)
lab.start(0, 1, 2)
assert lab.serve()
job = lab.submit(
    'name = "j"\nseconds = 3600\n[[streams]]\ndistance = 3\np_bulk = 0.003\nrounds_per_shot = 9\nrate = 900\ncount = 3\n'
)


def shots():
    return sum(point["shots"] for point in lab.job(job).get("points", []))


assert until(shots, 90)
lab.stop(0, 1, 2)
lab.back_up(0, 1, 2)
lab.start(0, 1, 2)
assert lab.serve()
lab.ask("job", "cancel", job)
assert lab.ended(job)
time.sleep(3)

# Two machines are restored while the third is away. The job runs again, and its owner lets it.
lab.stop(0, 1, 2)
lab.roll_back(0, 1)
lab.start(0, 1)
assert lab.serve()
time.sleep(20)
if CONTROL:
    lab.ask("job", "cancel", job)
    assert lab.ended(job)
shown = shots()
lab.start(2)
time.sleep(8)
said = lab.ask("recover", "--yes").stdout
assert lab.serve()
is_named = any(job in line and f"job-{job}" not in line for line in said.splitlines())
assert is_named or until(lambda: shots() >= shown, 20), (
    f"the job had shown {shown} shots, and after `recover` it is {lab.job(job)['state']} with {shots()}; `recover` said: {' '.join(said.split())}"
)
