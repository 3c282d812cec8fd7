"""Jobs that a lowered limit has stuck on each other fail or go on, though a tiny job of their user runs beside them."""

import os
import time
from common import TMP
from harness import Cluster, wait_until
from jobs import Job
from sweeping import SMALL, Sweep

# Each reserves under 1 MiB, so it fits alone.
WHOLE = {"distance": 9, "p_bulk": 0.005, "rounds_per_shot": 20_000, "core": 0, "count": 1, "rate": 2000}
cluster = Cluster(TMP / "cluster")
try:
    cluster.up("--nodes", 1)
    cluster.run("user", "limit", "default", "--unread_mib", 1)  # So `submit` shows that each fits alone.
    if not os.environ.get("CONTROL"):
        Job(cluster, Sweep(TMP / "tiny", {**SMALL, "rate": 10, "count": 1}, seconds=36000))
    jobs = [Job(cluster, Sweep(TMP / f"job{k}", WHOLE, seconds=36000)) for k in range(16)]
    cluster.run("user", "limit", "default", "--unread_mib", 100)
    wait_until(lambda: all(job.show()["started"] for job in jobs))
    cluster.run("user", "limit", "default", "--unread_mib", 1)
    log = cluster.directory / "node0/jobs/generator.log"
    wait_until(lambda: "the shot can't be finished" in log.read_text())

    def look():
        return [(job.show()["state"], job.shots()) for job in jobs]

    seen, since, end = look(), time.monotonic(), time.monotonic() + 200
    while time.monotonic() < end and all(state == "running" for state, _ in seen):
        assert time.monotonic() < since + 100, f"no job has failed or counted a shot for 100 s: {seen}"
        time.sleep(1)
        if (now := look()) != seen:
            seen, since = now, time.monotonic()
    print(seen)
finally:
    cluster.destroy()
