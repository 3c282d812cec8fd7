"""Disks that were rolled back across a reboot resume, and a user extends a job on them. When the newer disk returns, `recover` must keep that run, or name it as lost."""

import seamgrid
import stim
from release_lab import *

WORKLOAD = 'name = "night"\n[[streams]]\ndistance = 3\np_bulk = 0.001\nrounds_per_shot = 9\nmax_shots = %d'
lab = Lab(3)
lab.start(0, 1, 2)
assert lab.serve()
job = lab.submit(WORKLOAD % 1000)
lab.ask("job", "wait", job)
lab.stop(0, 1, 2)
lab.back_up(0, 1)
lab.start(0, 1, 2)
assert lab.serve()
with seamgrid.Cluster(lab.file) as cluster:
    for name in range(1 if CONTROL else 20):  # A day's work, which makes node 2's catalog the longer.
        cluster.open_producer(str(name), stim.DetectorErrorModel("error(0.1) D0 L0"))
lab.stop(0, 1, 2)
lab.roll_back(0, 1)
lab.start(0, 1)
assert lab.serve()
(TMP / "more.toml").write_text(WORKLOAD % 9000)
lab.ask("job", "extend", job, "more.toml")
lab.ask("job", "wait", job)
shots = lambda: lab.job(job)["points"][0]["shots"]
assert shots() == 9000

lab.start(2)
assert until(lambda: "recover" in str(lab.states()), 30), lab.states()
said = lab.ask("recover", "--yes").stdout
time.sleep(3)
assert shots() == 9000 or job in said, (
    f"the job is back at {shots()} shots, {len(list(TMP.glob('node0/jobs/*/')))} of its 2 folders is left, and recover said: {said[:300]}"
)
