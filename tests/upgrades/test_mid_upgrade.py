"""Clusters in which release 0.4.0 runs, or has just run."""

import subprocess
from pathlib import Path

import pytest

import seamgrid as sg
from client.test_room import noisy_model
from harness import PROGRAM, Cluster, MakeReleasesCluster, ReleasesCluster, free_address, wait_until
from sweeping import SMALL, Sweep


@pytest.fixture
def cluster(releases_cluster: MakeReleasesCluster) -> ReleasesCluster:
    return releases_cluster("c5f07634", 3)


def test_an_interrupted_remove_of_an_older_node_carries_on(cluster: ReleasesCluster) -> None:
    def start(*words: object) -> subprocess.Popen[bytes]:
        return subprocess.Popen(
            [str(word) for word in (PROGRAM, "machine", *words, "--cluster", cluster.file)]
        )

    cluster.kill(0)
    cluster.up("--only", 0)
    with sg.Cluster(cluster.file) as client:
        model = noisy_model(core=10)
        for number in range(300):
            client.open_producer(str(number), model).close()
    with start("add", "--id", 3, "--address", free_address()) as adding:
        wait_until(lambda: "id = 3\n" in cluster.file.read_text())
        cluster.old_up("--only", 3)
        assert adding.wait(300) == 0
    log = cluster.directory / "node0.log"
    seen = len(log.read_text())
    with start("remove", 3) as removing:
        while "node 3 is draining" not in log.read_text()[seen:]:
            assert removing.poll() is None
        removing.kill()
    cluster.run("machine", "remove", 3)
    assert [node["id"] for node in cluster.status()["nodes"]] == [0, 1, 2]


def test_the_version_rises_once_every_member_is_upgraded(cluster: Cluster) -> None:
    for node in (0, 1, 2):
        assert cluster.status()["cluster_version"] == 5
        cluster.kill(node)
        cluster.up("--only", node)
    wait_until(lambda: cluster.status()["cluster_version"] == 6)


def test_no_job_is_accepted_whose_keys_an_older_node_would_ignore(cluster: Cluster, tmp_path: Path) -> None:
    cluster.kill(0)
    cluster.up("--only", 0)
    sweep = Sweep(tmp_path, {**SMALL, "max_shots": 10})
    sweep.run(None)
    refused = cluster.run("submit", sweep.workload, "--after", sweep.out, check=False)
    assert "some nodes are too old" in refused.stderr
