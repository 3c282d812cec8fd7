"""With two nodes of three upgraded, and one of those dead, an earlier client's job with a split point ends."""

import json
import os
import time
from common import TMP
from harness import Cluster, wait_until
from sweeping import SMALL, Sweep
from disks.test_catalog_disks import all_serve
from upgrades.test_job_upgrades import SPLIT, earlier

cluster = Cluster(TMP / "cluster")
try:
    earlier("up", "--dir", cluster.directory, "--units", 1)
    for node in 0, 1:
        cluster.kill(node)
        cluster.up("--only", node, "--units", 1)
        wait_until(lambda: all_serve(cluster))
    if not os.environ.get("CONTROL"):
        cluster.kill(0)
    sweep = Sweep(TMP / "job", SPLIT, {**SMALL, "max_shots": 1000}, seconds=5)
    job = earlier("submit", sweep.workload, "--cluster", cluster.file).split()[-1]
    end = time.monotonic() + 120
    while (shown := json.loads(cluster.run("job", "show", job, "--json").stdout))["state"] != "done":
        shots = [point.get("shots") for point in shown["points"]]
        assert time.monotonic() < end, f"a job of 5 s is {shown['state']} after 120 s, with {shots} shots"
        time.sleep(1)
finally:
    cluster.destroy()
