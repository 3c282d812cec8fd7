"""After `submit --after`, `recover` doesn't replace what the running job has counted with a returning node's smaller result."""

from operator_lab import *

POINT = "[[streams]]\ndistance = 3\np_bulk = 0.003\nrounds_per_shot = 9\n"
PRIOR = 1_000_000
(TMP / "prior.toml").write_text(f'name = "w"\n{POINT}max_shots = {PRIOR}\n')
subprocess.run(
    ["seamgrid", "sweep", TMP / "prior.toml", "--out", TMP / "prior", "--plots=false"], check=True, cwd=TMP
)
lab = Lab(3)
job = lab.submit(f"seconds = 3600\n{POINT}rate = 900\ncount = 3", "--after", TMP / "prior")


def shots():
    return sum(point["shots"] for point in lab.json("job", "show", job, default="{}").get("points", []))


assert wait(lambda: shots() > PRIOR, 120)
lab.stop(0, 1, 2)
lab.copy(0, 1)
lab.start(0, 1, 2)
assert lab.serve(120)
lab.run("job", "cancel", job)
assert wait(lambda: lab.job(job)["state"] == "cancelled", 120) and lab.serve(120)
cancelled_at = shots()

# Two machines are restored while the third is away. The job runs again, and its owner lets it.
lab.stop(0, 1, 2)
lab.roll_back(0, 1)
lab.reboot(0, 1)
lab.start(0, 1)
assert wait(lambda: shots() > cancelled_at + 5000, 240)
shown = shots()
lab.start(2)
assert wait(lambda: "recover" in str(lab.status()), 120)
code, output = lab.run("recover", "--yes")
assert code == 0, output
assert wait(lambda: shots() >= shown, 60), (
    f"it had {shown} shots, and is {lab.job(job)['state']} with {shots()}"
)
