"""Clusters in which release 0.2.0 runs, or has just run."""

import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

import seamgrid as sg
from client.test_room import noisy_model
from harness import PROGRAM, Cluster, free_address, kill, wait_until
from sweeping import SMALL, Sweep
from upgrades.test_renewal_before_an_upgrade import release


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path / "cluster")
    try:
        release("up", "--dir", cluster.directory, "--units", 1)
        yield cluster
    finally:
        cluster.destroy()


def test_an_interrupted_remove_of_an_older_node_carries_on(cluster: Cluster) -> None:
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
        release("up", "--dir", cluster.directory, "--units", 1, "--only", 3)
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
        assert cluster.status()["cluster_version"] == 2
        cluster.kill(node)
        cluster.up("--only", node)
    wait_until(lambda: cluster.status()["cluster_version"] == 6)


def test_no_job_is_accepted_whose_keys_an_older_node_would_ignore(cluster: Cluster, tmp_path: Path) -> None:
    cluster.kill(0)
    cluster.up("--only", 0)
    for keys in ({"estimator": "splitting"}, {"postselected_detectors": [0]}):
        workload = Sweep(tmp_path, {**SMALL, **keys}, seconds=1).workload
        assert "some nodes are too old" in cluster.run("submit", workload, check=False).stderr


def test_a_removed_node_of_the_second_release_passes_for_no_new_one(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path / "cluster")
    release("up", "--dir", cluster.directory, "--nodes", 4, "--units", 1)
    removed = cluster.node(3)
    try:
        cluster.kill(0)
        cluster.up("--only", 0)
        cluster.run("machine", "remove", 3)
        words = ["replace", 2, "--id", 4, "--address", removed["address"], "--timeout_s", 10]
        assert "node 4 to start" in cluster.run("machine", *words, check=False).stderr
        assert [node["id"] for node in cluster.status()["nodes"]] == [0, 1, 2]
    finally:
        kill(removed["pid"])
        cluster.destroy()
