"""A user's limits hold for their jobs and their other streams together."""

import time
from collections.abc import Callable
from pathlib import Path

from harness import Cluster, wait_until
from jobs import Job
from sweeping import SMALL, Sweep


def test_a_limit_on_cores_holds_for_unlogged_points(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(1)
    cluster.run("user", "limit", "default", "--cores", 0.1)
    began = time.monotonic()
    job = Job(cluster, Sweep(tmp_path / "job", {**SMALL, "max_shots": 10**15}))
    wait_until(lambda: job.shots() and job.fetch()["unlogged"]["cpu_seconds"] > 1.5)
    used = job.fetch()["unlogged"]["cpu_seconds"]
    assert used - 1 < 0.1 * (time.monotonic() - began), "more than one lease past the limit"
