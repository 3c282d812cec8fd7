"""Of two results of a run of splitting, `recover` keeps the fuller one, also if c689fd7a ($FOURTH_RELEASE) ended it."""

from release_lab import *

FIRST = NEW if CONTROL else FOURTH
lab = Lab(3, release=FIRST)
lab.start(0, 1, 2)
assert lab.serve()
job = lab.submit(
    'name = "j"\nseconds = 3600\n[[streams]]\ndistance = 3\np_bulk = 0.001\np_seam = 0.01\nrounds_per_shot = 3\n'
    + 'estimator = "splitting"\n',
    release=FIRST,
)


def work():
    return sum(
        point["splitting"]["runs"] if "splitting" in point else point["shots"] or 0
        for point in lab.job(job).get("points", [])
    )


def cancel():
    lab.ask("job", "cancel", job)
    assert lab.ended(job)
    return work()


assert until(work, 90)
lab.stop(0, 1, 2)
lab.back_up(0, 1, 2)
lab.start(0, 1, 2)
assert lab.serve()
time.sleep(25)
first = cancel()
time.sleep(3)
lab.upgrade()
assert lab.upgraded()

# Two machines are restored while the third is away. The job runs again, so its owner cancels it again.
lab.stop(0, 1, 2)
lab.roll_back(0, 1)
lab.start(0, 1, release=FIRST)  # It writes a journal that shows no sign of the copy.
assert lab.serve()
lab.stop(0, 1)
lab.start(0, 1, release=NEW)
assert lab.serve()
second = cancel()
lab.start(2)
time.sleep(8)
for _ in range(2):
    lab.ask("recover", "--yes")
assert lab.serve()
kept = work()
assert kept >= max(first, second), (
    f"the returning node has the run's result with {first} runs of splitting, and `recover` kept that with {kept}"
)
