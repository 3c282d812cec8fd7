"""A job takes bounded room on a large cluster's disks."""

from pathlib import Path

from disks.test_catalog_disks import MakeCluster, all_serve
from harness import wait_until
from job.test_job_files import pieces
from jobs import Job
from sweeping import SMALL, Sweep

NODES = 15
KEEPERS = 9


def test_models_go_only_to_their_keepers_and_to_the_nodes_that_run_them(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(NODES, "--replicas", 3, "--units", 1)
    job = Job(cluster, Sweep(tmp_path, {**SMALL, "rate": 100, "stop_s": 10**6}))
    job.wait_for_shots()
    (stream,) = cluster.status()["streams"]

    def holders() -> set[int]:
        """The other two pieces are the plan and the labels."""
        return {node for node in range(NODES) if len(pieces(cluster, node)) == 3}

    wait_until(
        lambda: len(holders()) >= KEEPERS and holders() >= set(stream["replicas"]) and all_serve(cluster)
    )
    assert len(holders() - set(stream["replicas"])) <= KEEPERS
    cluster.run("job", "cancel", job.id)
    assert job.fetch()["points"][0]["shots"] > 0


def test_a_generators_log_is_bounded(make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = make_cluster(1)
    job = Job(cluster, Sweep(tmp_path, {**SMALL, "rate": 100, "stop_s": 10**6}))
    job.wait_for_shots()
    log = cluster.directory / "node0/jobs/generator.log"
    with log.open("a") as lines:
        lines.write("a fault\n" * 2**20)
    wait_until(lambda: log.stat().st_size < 2**20)
    assert "the generator starts" in log.with_suffix(".log.old").read_text()
    cluster.run("job", "cancel", job.id)
    assert "has ended" in log.read_text()
