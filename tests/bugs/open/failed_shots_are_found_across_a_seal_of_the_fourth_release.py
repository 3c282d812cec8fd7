"""Each error that 0.3.0 counted but couldn't save gets its failed shot, though its stream was sealed."""

import os
import subprocess
import time
from common import TMP
from harness import Cluster, paused, wait_until
from sweeping import SMALL, Sweep
from results.test_failed_shots import failed

cluster = Cluster(TMP / "cluster")
cluster.up("--nodes", 1)
cluster.seal_after(2)
sweep = Sweep(TMP, {**SMALL, "p_bulk": 0.01, "rounds_per_shot": 1009, "rate": 10**5}, seconds=900)
program = os.environ["FOURTH_RELEASE"] + "/.venv/bin/seamgrid"
log = TMP / "log"
words = ["sweep", sweep.workload, "--out", sweep.out, "--cluster", cluster.file, "--save_failures=100000"]
old = subprocess.Popen([program, *words], stderr=log.open("w"))
try:
    wait_until(sweep.shots)
    while not os.environ.get("CONTROL") and "was sealed" not in log.read_text():
        with paused(old.pid):
            time.sleep(5)
    with paused(old.pid):  # From here on, it can't save.
        (sweep.out / "tallies.json").rename(TMP / "tallies.json")
        (sweep.out / "tallies.json").mkdir()
    rounds = cluster.status()["acknowledged"]
    wait_until(lambda: cluster.status()["acknowledged"] > rounds + 500_000)
    old.terminate()
    old.wait()
    (sweep.out / "tallies.json").rmdir()
    (TMP / "tallies.json").rename(sweep.out / "tallies.json")
    sweep.workload.write_text(sweep.workload.read_text() + "\nmax_shots = 1")
    (point,) = sweep.run(cluster, "--plots=false")["points"]
finally:
    old.kill()
    cluster.destroy()
assert len(failed(sweep)) == point["errors"], (
    f"{len(failed(sweep))} failed shots for {point['errors']} errors"
)
