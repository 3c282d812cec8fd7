"""A job needs a majority of the nodes, and nothing more."""

import shutil
import subprocess
from collections import Counter
from pathlib import Path

from disks.test_catalog_disks import MakeCluster
from harness import PROGRAM, Cluster, free_address, kill, wait_until
from job.test_job_files import pieces
from jobs import Job
from sweeping import SMALL, Sweep

BOTH_KINDS = (
    {**SMALL, "max_shots": 1000},
    {**SMALL, "distance": 5, "count": 3, "rate": 1000, "max_shots": 300},
)


def test_a_job_ends_with_one_node_down_and_one_generator_that_cannot_start(
    cluster: Cluster, tmp_path: Path
) -> None:
    cluster.kill(2)
    obstacle = cluster.directory / "node0/jobs/generator.setup"
    obstacle.mkdir(parents=True)
    shutil.chown(obstacle.parent, obstacle.parent.parent.stat().st_uid)
    job = Job(cluster, Sweep(tmp_path, *BOTH_KINDS))
    wait_until(lambda: "its generator can't start" in cluster.node(0)["problem"])
    wait_until(lambda: job.show()["state"] == "done")
    assert job.shots() == [1000, 300]


def test_a_job_ends_while_a_dead_machines_successor_is_awaited(cluster: Cluster, tmp_path: Path) -> None:
    cluster.kill(2)
    words = [
        "machine",
        "replace",
        "2",
        "--id",
        "3",
        "--address",
        free_address(),
        "--cluster",
        str(cluster.file),
    ]
    with subprocess.Popen([PROGRAM, *words]) as replacing:
        try:
            wait_until(lambda: len(cluster.status()["nodes"]) == 4)
            job = Job(cluster, Sweep(tmp_path, *BOTH_KINDS))
            wait_until(lambda: job.show()["state"] == "done")
            assert job.shots() == [1000, 300]
        finally:
            replacing.kill()


def test_a_job_is_submitted_shown_and_fetched_with_half_of_the_machines_dead(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(6, "--replicas", 3, "--units", 1)

    def voters() -> list[int]:
        return [node["id"] for node in cluster.status()["nodes"] if node["etcd_voter"]]

    wait_until(lambda: len(voters()) == 5)
    left = voters()[:3]
    for node in cluster.status()["nodes"]:
        if node["id"] not in left:
            kill(node["pid"])
    job = Job(cluster, Sweep(tmp_path, {**SMALL, "max_shots": 10**15}))
    (shown,) = job.wait_for_shots()
    assert job.fetch()["points"][0]["shots"] >= shown
    cluster.run("job", "cancel", job.id)
    assert job.show()["state"] == "cancelled"
    assert job.shots() >= [shown]


def test_a_model_is_on_a_majority_before_its_job_is_accepted(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(10, "--replicas", 3, "--units", 1)
    cluster.run("user", "limit", "default", "--model_mib", 1)
    # It is refused only after the upload, so no node fetches more.
    refused = cluster.run(
        "submit", Sweep(tmp_path, {**SMALL, "distance": 21, "max_shots": 1}).workload, check=False
    )
    assert "jobs would take" in refused.stderr
    holders = Counter(piece for node in range(10) for piece in pieces(cluster, node))
    assert len(holders) >= 3
    assert min(holders.values()) >= 6
