"""A job that runs while `recover` meets a late machine ends with all its shots. CONTROL=1 leaves out the late machine's recoveries."""

from operator_lab import *

lab = Lab(3)
lab.write("night", 1, 10)
lab.stop(0, 1, 2)
lab.copy(0)
lab.start(0, 1, 2)
assert lab.serve(120)


def start(*nodes):
    for node in nodes:
        (TMP / f"node{node}.log").unlink()
    lab.start(*nodes)
    assert wait(lambda: all("serves at" in (TMP / f"node{node}.log").read_text() for node in nodes), 120)


def recover(*flags):
    say(done := lab.run("recover", "--yes", *flags))
    return done


for _ in range(0 if CONTROL else 2):
    lab.stop(0, 1, 2)
    lab.wipe(1, 2)
    start(0, 1, 2)
    assert recover()[0] == 0
for node in (3, 4, 5):
    assert lab.join(node, "add", timeout_s=240)[0] == 0
lab.stop(*range(6))
lab.wipe(1, 2, 3, 4)
lab.put_back(0)
start(0, 1, 2, 3, 4)  # Node 5 is away, with its disk.
assert recover()[0] == 0 and lab.serve(120)

point = "distance = 3\np_bulk = 0.01\np_seam = 0.05\nrounds_per_shot = 10\nrate = 1000\nmax_shots = 4000"
job = lab.submit(f"seed = 7\n[[streams]]\n{point}")
assert wait(
    lambda: any(name.startswith("job-") and s["acknowledged"] for name, s in lab.streams().items()), 60
)
start(5)
recover("--timeout_s", 20)
say("jobs after the first:", lab.json("job", "list"))
if "runs of jobs" in str(lab.status()) or lab.job(job)["state"] is None:
    wait(lambda: "runs of jobs" in str(lab.status()), 30)
    recover("--timeout_s", 20)  # As `status` asks.
assert wait(lambda: lab.job(job)["state"] in ("done", "failed"), 150), lab.job(job)
assert lab.job(job)["state"] == "done", lab.run("job", "fetch", job, "--out", TMP / "out")[1]
