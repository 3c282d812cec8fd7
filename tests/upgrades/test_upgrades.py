"""Clusters and commands of the last release, beside those of this one."""

import json
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

import seamgrid as sg
from disks.test_catalog_disks import CIRCUIT, all_serve, check, put_back, saved_catalog_names, start, write
from harness import Cluster, release, wait_until
from sweeping import SMALL, Sweep


def run_release(commit: str, *words: object) -> subprocess.CompletedProcess[str]:
    command = [release(commit) / "build" / "seamgrid", *map(str, words)]
    return subprocess.run(command, capture_output=True, text=True, timeout=600, check=False)


@pytest.fixture
def old_cluster(tmp_path: Path, commit: str) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path / "cluster")
    try:
        run_release(commit, "up", "--dir", cluster.directory, "--units", 1).check_returncode()
        yield cluster
    finally:
        cluster.destroy()


def upgrade(cluster: Cluster, node: int) -> None:
    wait_until(lambda: cluster.node(node)["safe_to_stop"])
    cluster.kill(node)
    start(cluster, node)
    wait_until(lambda: all_serve(cluster))


@pytest.mark.parametrize("commit", ["c5f07634"])
def test_a_new_clients_streams_and_job_stop_no_upgrade(old_cluster: Cluster, tmp_path: Path) -> None:
    cluster = old_cluster
    upgrade(cluster, 0)
    for number in range(12):  # Only the upgraded node writes the setting, and a client may ask any.
        with sg.Cluster(cluster.file) as client:
            client.open_producer(str(number), CIRCUIT, low_latency=True).close(120)
    workload = Sweep(tmp_path, {**SMALL, "rate": 1000}, seconds=3600).workload
    job = cluster.run("submit", workload).stdout.split()[-1]
    write(cluster, "the-last", 1)
    wait_until(lambda: all(saved_catalog_names(cluster, node, "the-last") for node in (1, 2)))
    for node in (1, 2):
        upgrade(cluster, node)
    wait_until(lambda: cluster.status()["cluster_version"] == 6)
    wait_until(lambda: any(job in each["name"] and each["confirmed"] for each in cluster.status()["streams"]))
    check(cluster, "the-last", 1)


@pytest.mark.parametrize("commit", ["c5f07634"])
def test_a_job_goes_on_in_each_mix_of_the_last_release_and_this(old_cluster: Cluster, tmp_path: Path) -> None:
    """Each generator and client then writes to nodes that read envelopes, and to nodes that don't."""
    cluster = old_cluster
    workload = Sweep(tmp_path, {**SMALL, "rate": 2000, "count": 9}, seconds=3600).workload
    job = cluster.run("submit", workload).stdout.split()[-1]

    def confirmed() -> dict[str, int]:
        return {
            each["name"]: each["confirmed"] for each in cluster.status()["streams"] if job in each["name"]
        }

    def await_progress() -> None:
        wait_until(lambda: len(confirmed()) == 9)
        before = confirmed()
        wait_until(lambda: sum(rounds > before[name] for name, rounds in confirmed().items()) == 9)

    await_progress()
    for node in range(3):
        upgrade(cluster, node)
        write(cluster, f"after-{node}", 1)
        await_progress()
    for node in range(3):
        check(cluster, f"after-{node}", 1)
    cluster.run("job", "cancel", job)
    cluster.run("job", "wait", job, check=False)
    cluster.run("job", "fetch", job, "--out", tmp_path / "fetched")
    report = json.loads((tmp_path / "fetched" / "report.json").read_text())
    assert (report["wrong"], report["missing"], report["failures"]) == (0, 0, [])
    assert report["delivered"] == report["acknowledged"] > 0


@pytest.mark.parametrize("commit", ["c5f07634"])
def test_an_older_recover_rebuilds_no_catalog(cluster: Cluster, commit: str) -> None:
    cluster.kill(0)  # So that node 2 must save the rounds.
    write(cluster, "stream", 1)
    wait_until(lambda: saved_catalog_names(cluster, 2, "stream"))
    cluster.down()
    for node in (0, 1):
        put_back(cluster, node, None)
    start(cluster, 0, 1, 2)
    refused = run_release(commit, "recover", "--yes", "--timeout_s", 5, "--cluster", cluster.file)
    assert (refused.returncode, "runs a newer program" in refused.stderr) == (1, True), refused
    assert "The catalog is to be rebuilt" in cluster.run("recover", "--yes").stdout
    check(cluster, "stream", 1)


@pytest.mark.parametrize("commit", ["c5f07634"])
def test_recover_shuts_out_no_member_that_has_yet_to_be_upgraded(old_cluster: Cluster, commit: str) -> None:
    cluster = old_cluster
    version = cluster.status()["cluster_version"]
    cluster.run("user", "limit", "the-last", "--new", "--streams", 1)
    wait_until(lambda: saved_catalog_names(cluster, 1, "the-last"))
    cluster.down()
    put_back(cluster, 0, None)
    start(cluster, 0, 1)
    assert "The catalog is to be rebuilt" in cluster.run("recover", "--yes").stdout
    assert cluster.status()["cluster_version"] == version
    run_release(commit, "up", "--dir", cluster.directory, "--units", 1).check_returncode()
    upgrade(cluster, 2)
    wait_until(lambda: cluster.status()["cluster_version"] == 6)
