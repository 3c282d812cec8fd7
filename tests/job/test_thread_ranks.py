"""Work without a clock yields to the streams on its machine."""

import os
from contextlib import suppress
from pathlib import Path

from harness import Cluster, wait_until
from jobs import Job, generators_of
from sweeping import Sweep


def spare_threads(pid: int) -> int:
    count = 0
    for thread in os.listdir(f"/proc/{pid}/task"):
        with suppress(ProcessLookupError):
            count += os.sched_getscheduler(int(thread)) == os.SCHED_IDLE
    return count


def test_a_job_without_a_clock_yields_to_streams(cluster: Cluster, tmp_path: Path) -> None:
    """Linux shares cores among sessions first, so a low priority yields only within the units' session."""
    point = {"distance": 5, "p_bulk": 0.001, "rounds_per_shot": 5, "max_shots": 10**12}
    job = Job(cluster, Sweep(tmp_path, point))
    job.wait_for_shots()
    pairs = [(node["pid"], pid) for node in cluster.status()["nodes"] for pid in generators_of(node["pid"])]
    assert pairs
    assert all(os.getsid(generator) == os.getsid(node) for node, generator in pairs)
    wait_until(lambda: all(spare_threads(generator) > 0 for _, generator in pairs))
    cluster.run("job", "cancel", job.id)
