"""A node of release 0.4.0 would run a substream as a whole stream."""

import subprocess
from pathlib import Path

from harness import Cluster, release, wait_until
from jobs import Job, counts
from sweeping import SMALL, Sweep


def test_no_job_stripes_until_every_node_is_upgraded(tmp_path: Path) -> None:
    fast = {**SMALL, "rate": 10**8, "max_shots": 5000}
    cluster = Cluster(tmp_path / "cluster")
    try:
        earlier = release("c5f07634") / "build/seamgrid"
        subprocess.run([earlier, "up", "--dir", cluster.directory, "--units", "1"], check=True)

        def upgrade(node: int) -> None:
            cluster.kill(node)
            cluster.up("--only", node, "--units", 1)

        upgrade(0)
        upgrade(1)
        asks = Sweep(tmp_path / "asks", {**fast, "substreams": 2})
        assert "some nodes are too old" in cluster.run("submit", asks.workload, check=False).stderr
        mixed = Job(cluster, Sweep(tmp_path / "mixed", fast)).finish()
        assert mixed["by_stream"][0].get("substreams", 1) == 1

        upgrade(2)
        wait_until(lambda: cluster.status()["cluster_version"] == 6)
        upgraded = Job(cluster, Sweep(tmp_path / "upgraded", fast)).finish()
        assert upgraded["by_stream"][0]["substreams"] == 3
        for report in mixed, upgraded:
            assert [shots for shots, _ in counts(report).values()] == [5000]
    finally:
        cluster.destroy()
