"""A job that is queued in a backup begins in both histories. It goes on after `recover`, which ends no node."""

from operator_lab import *

WORKLOAD = (
    "seconds = 3600\n[[streams]]\ndistance = 3\nrounds_per_shot = 6\np_bulk = 0.004\nrate = 900\ncount = 3"
)
lab = Lab(3)
lab.run("user", "limit", "default", "--new", "--streams", 3)
first, job = (lab.submit(WORKLOAD, name=name) for name in ("first", "second"))
assert wait(lambda: lab.job(first)["started"], 120)
rounds = lambda: sum(stream["acknowledged"] for name, stream in lab.streams().items() if job in name)


def begin():
    assert lab.serve()
    lab.run("job", "cancel", first)
    assert wait(lambda: rounds() > 5000, 120)


lab.stop(0, 1, 2)
lab.copy(0, 1)
lab.start(0, 1, 2)
begin()
lab.stop(0, 1, 2)
if not CONTROL:
    lab.roll_back(0, 1)
    lab.reboot(0, 1)
lab.start(0, 1)
begin()
for turn in range(10):  # This history is the longer one.
    lab.run("user", "limit", "ada", "--new", "--streams", 100 + turn)
assert wait(lambda: rounds() > 20_000, 120)
lab.start(2)
wait(lambda: "recover" in str(lab.status()), 20)
code, output = lab.run("recover", "--yes", "--timeout_s", 90)
assert all(node.poll() is None for node in lab.running.values()), "nodes ended during `recover`"
assert code == 0, output
assert (kept := rounds()) > 20_000, f"the job's streams fell back to {kept} rounds"
assert wait(lambda: rounds() > kept, 120)
