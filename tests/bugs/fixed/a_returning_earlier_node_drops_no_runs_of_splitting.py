"""Shown runs of splitting outlast the only upgraded node, though an earlier one was away. CONTROL=1 keeps it."""

import os

from common import TMP

from harness import Cluster, wait_until
from sweeping import Sweep
from disks.test_catalog_disks import all_serve
from upgrades.test_job_upgrades import SPLIT, earlier, runs_of, wait_for_more_runs

TMP.chmod(0o755)
cluster = Cluster(TMP / "cluster")
try:
    earlier("up", "--dir", cluster.directory, "--units", 1)
    cluster.kill(0)
    cluster.up("--only", 0, "--units", 1)
    wait_until(lambda: all_serve(cluster))
    if os.environ.get("CONTROL") != "1":
        cluster.kill(2)
    workload = Sweep(TMP / "job", SPLIT, seconds=3600).workload
    job = earlier("submit", workload, "--cluster", cluster.file).split()[-1]
    wait_for_more_runs(cluster, job)
    shown = runs_of(cluster, job)
    earlier("up", "--dir", cluster.directory, "--units", 1)
    wait_until(lambda: all_serve(cluster))
    wait_for_more_runs(cluster, job)
    cluster.kill(0)
    cluster.run("job", "cancel", job)
    kept = runs_of(cluster, job)
finally:
    cluster.destroy()
assert all(kept.get(point, 0) >= runs for point, runs in shown.items()), (shown, kept)
