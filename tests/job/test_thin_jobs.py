"""With `job_copies = "majority"`, a job's rounds are on a majority of the disks, and its counts are exact."""

import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from faults.majority import Census, count_copies
from harness import ROOT, Cluster, kill, wait_until
from job.test_job_files import answers, start
from jobs import Job, counts
from sweeping import SMALL, Sweep

HOLDINGS = ROOT / "build" / "src" / "log" / "log_holdings"
STREAMS = {**SMALL, "distance": 5, "count": 10, "rate": 2000, "max_shots": 40_000}  # 20 s.
MakeThin = Callable[..., Cluster]


@pytest.fixture
def make_thin(make_cluster: Callable[..., Cluster]) -> MakeThin:
    def make(nodes: int, *flags: object) -> Cluster:
        cluster = make_cluster(nodes, "--units", 1, *flags)
        cluster.down()
        cluster.file.write_text('job_copies = "majority"\n' + cluster.file.read_text())
        cluster.up("--units", 1)
        return cluster

    return make


def start_job(cluster: Cluster, directory: Path) -> Job:
    job = Job(cluster, Sweep(directory / "job", STREAMS, seed=7))
    job.wait_for_shots()
    return job


def kill_all(cluster: Cluster) -> None:
    for pid in [node["pid"] for node in cluster.status()["nodes"]]:
        kill(pid)


def census_of(cluster: Cluster) -> Census:
    journals = {int(path.parent.name[4:]): path for path in cluster.directory.glob("node*/journal")}
    return count_copies(
        {n: subprocess.check_output([HOLDINGS, path], text=True) for n, path in journals.items()}
    )


def kill_amid_thin_entries(cluster: Cluster) -> frozenset[int]:
    """Kills all nodes, and returns three that alone hold some batches. Just after a cursor, none may."""
    for _ in range(10):
        kill_all(cluster)
        census = census_of(cluster)
        assert not census.short
        for nodes, _ in census.holders.most_common():
            if len(nodes) == 3:
                return nodes
        cluster.up("--units", 1)
    raise AssertionError("no batch was ever on just three disks")


def assert_exact(job: Job, directory: Path) -> None:
    undisturbed = Sweep(directory / "undisturbed", {**STREAMS, "rate": 200_000}, seed=7).run(None)
    assert counts(job.finish()) == counts(undisturbed)


def test_a_job_outlives_the_loss_of_all_nodes_and_then_of_two_disks(
    make_thin: MakeThin, tmp_path: Path
) -> None:
    cluster = make_thin(5)
    job = start_job(cluster, tmp_path)
    for node in sorted(kill_amid_thin_entries(cluster))[:2]:
        shutil.rmtree(cluster.directory / f"node{node}")
    cluster.up("--units", 1)
    assert_exact(job, tmp_path)


def test_a_job_runs_again_the_streams_that_lost_all_their_holders(
    make_thin: MakeThin, tmp_path: Path, capfd: pytest.CaptureFixture[str]
) -> None:
    cluster = make_thin(5)
    job = start_job(cluster, tmp_path)
    for node in kill_amid_thin_entries(cluster):
        shutil.rmtree(cluster.directory / f"node{node}")
    for node in range(5):
        start(cluster, node)
    wait_until(lambda: all(answers(cluster, node) for node in range(5)))
    cluster.run("recover", "--yes")
    assert_exact(job, tmp_path)
    assert "no node has some rounds of stream" in "".join(capfd.readouterr())


def test_a_job_outlives_the_removal_of_a_machine(make_thin: MakeThin, tmp_path: Path) -> None:
    cluster = make_thin(6, "--replicas", 5)
    job = start_job(cluster, tmp_path)
    cluster.run("machine", "remove", 2)
    wait_until(lambda: len(cluster.status()["nodes"]) == 5)
    assert_exact(job, tmp_path)
