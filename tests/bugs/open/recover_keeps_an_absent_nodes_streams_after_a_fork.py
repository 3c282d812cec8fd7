"""A node that was away during `recover` keeps its streams and jobs for the next, also if old copies had resumed by themselves before."""

from admin_lab import CONTROL, TMP, Lab, time

lab = Lab(3)
lab.stop(0, 1, 2)
lab.copy("node0", "backup0"), lab.copy("node1", "backup1")
lab.start(0, 1, 2)
assert lab.serve()
job = lab.submit(
    'name = "w"\n[[streams]]\ndistance = 3\np_bulk = 0.001\nrounds_per_shot = 9\nmax_shots = 5000'
)
assert lab.ask("job", "wait", job).returncode == 0
lab.write("s", 1, 50)
time.sleep(3)

lab.kill(0, 1, 2)
lab.copy("backup0", "node0"), lab.copy("backup1", "node1")
lab.start(0, 1)  # Nobody knows that these are old, so they resume.
assert lab.serve()
for limit in range(0 if CONTROL else 12):  # Any changes to the catalog.
    lab.ask("user", "limit", "ada", "--streams", 100 + limit)
time.sleep(2)
lab.kill(0, 1)
lab.wipe(1)
lab.start(0, 1)
time.sleep(3)
assert lab.ask("recover", "--yes", "--timeout_s", 40).returncode == 0
lab.start(2)  # Its disk is intact.
lab.serve(30)
time.sleep(5)
said = lab.ask("recover", "--yes", "--timeout_s", 40).stdout
time.sleep(3)
names, shots, files = list(lab.streams()), lab.counts(job), list(TMP.glob("node2/jobs/*/*"))
assert names == ["s"] and shots, (
    f"streams: {names}; the job's counts: {shots}; its files on node 2: {len(files)}; recover said: {said}"
)
assert lab.read("s", 50) == [(1, shot) for shot in range(50)]
