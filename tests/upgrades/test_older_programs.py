"""Programs from before 0.4.0 are refused with the upgrade step, and that step loses nothing."""

import json
import subprocess

import pytest

import seamgrid as sg
from disks.test_catalog_disks import CIRCUIT, all_serve, check, start, write
from harness import MakeReleasesCluster, ReleasesCluster, kill, wait_until

OLDER = pytest.mark.parametrize("commit", ["f6cc9c6", "843e18f", "c689fd7a"])
STOP_ALL = "stop every node, and then start them all with this release"
UPGRADE_IT = "from before release 0.4.0, and the cluster is newer; upgrade it"


def old_write(cluster: ReleasesCluster, name: str) -> subprocess.CompletedProcess[str]:
    script = f"""
import numpy, seamgrid, stim
with seamgrid.Cluster({str(cluster.file)!r}).open_producer({name!r}, {CIRCUIT!r}) as producer:
    producer.append_shots(numpy.zeros((7, {CIRCUIT.num_detectors}), bool))
    producer.flush(120)
"""
    return subprocess.run([cluster.python, "-c", script], capture_output=True, text=True, check=False)


def shots_of(cluster: ReleasesCluster, name: str) -> int:
    return sg.Cluster(cluster.file).open_producer(name, CIRCUIT).position.shot


@OLDER
def test_older_clients_are_refused(releases_cluster: MakeReleasesCluster, commit: str) -> None:
    cluster = releases_cluster(commit)
    old_write(cluster, "stored").check_returncode()
    cluster.upgrade()
    assert UPGRADE_IT in old_write(cluster, "stored").stderr
    for words in ("stream", "delete", "stored"), ("user", "list"), ("recover", "--yes", "--timeout_s", 5):
        refused = cluster.old_run(*words, check=False)
        assert (refused.returncode != 0, UPGRADE_IT in refused.stderr) == (True, True), refused
    assert shots_of(cluster, "stored") == 7


@OLDER
def test_older_nodes_are_refused(releases_cluster: MakeReleasesCluster, commit: str) -> None:
    cluster = releases_cluster(commit)
    with pytest.raises(sg.Error, match=STOP_ALL):
        sg.Cluster(cluster.file).open_producer("new", CIRCUIT)
    for words in ("status",), ("user", "limit", "ada", "--new", "--streams", 1):
        refused = cluster.run(*words, check=False)
        assert (refused.returncode != 0, STOP_ALL in refused.stdout + refused.stderr) == (True, True), refused
    assert json.loads(cluster.old_run("stream", "list", "--json").stdout) == []


def test_the_first_releases_nodes_and_commands_are_refused(releases_cluster: MakeReleasesCluster) -> None:
    cluster = releases_cluster("e471366")
    for words in ("status",), ("user", "limit", "ada", "--new", "--streams", 1):
        refused = cluster.run(*words, check=False)
        assert (refused.returncode != 0, STOP_ALL in refused.stderr) == (True, True), refused
    cluster.upgrade()
    refused = cluster.old_run("user", "list", check=False)
    assert (refused.returncode != 0, UPGRADE_IT in refused.stderr) == (True, True), refused


@OLDER
def test_a_node_that_is_upgraded_too_soon_waits_and_harms_nobody(
    releases_cluster: MakeReleasesCluster, commit: str
) -> None:
    cluster = releases_cluster(commit, 3)
    old_write(cluster, "before").check_returncode()
    kill(json.loads(cluster.old_run("status", "--json").stdout)["nodes"][0]["pid"])
    start(cluster, 0)
    wait_until(lambda: UPGRADE_IT in (cluster.directory / "node0.log").read_text())
    old_write(cluster, "meanwhile").check_returncode()
    assert cluster.node(0)["state"] != "serving"
    assert STOP_ALL in cluster.node(1)["problem"]
    cluster.upgrade()
    assert (shots_of(cluster, "before"), shots_of(cluster, "meanwhile")) == (7, 7)


@OLDER
def test_a_node_that_missed_the_upgrade_takes_no_part(
    releases_cluster: MakeReleasesCluster, commit: str
) -> None:
    cluster = releases_cluster(commit, 3)
    old_write(cluster, "before").check_returncode()
    cluster.down()
    start(cluster, 0, 1)
    write(cluster, "first", 1)
    assert cluster.status()["cluster_version"] == 5
    words = [cluster.program, "node", "--cluster", cluster.file, "--id", 2, "--units", 1]
    with subprocess.Popen([*map(str, words), "--dir", cluster.directory / "node2"]) as older:
        try:
            wait_until(lambda: STOP_ALL in cluster.node(2)["problem"])
            write(cluster, "second", 2)
        finally:
            older.terminate()
    start(cluster, 2)
    wait_until(lambda: all_serve(cluster) and cluster.status()["cluster_version"] == 6)
    wait_until(lambda: cluster.node(0)["safe_to_stop"])
    cluster.kill(0)
    check(cluster, "first", 1)
    check(cluster, "second", 2)
    assert shots_of(cluster, "before") == 7
