"""Real nodes lose their journals, each in turn, while a sweep runs and one of its consumers doesn't read."""

import os
import shutil
import signal
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from harness import Cluster, kill, paused, wait_until
from sweeping import SMALL, Sweep


def journal_of(cluster: Cluster, node: int) -> Path:
    return cluster.directory / f"node{node}" / "journal"


def wait_for_progress(cluster: Cluster) -> None:
    before = cluster.status()["acknowledged"]
    wait_until(lambda: cluster.status()["acknowledged"] > before + 2000)


def wait_until_whole(cluster: Cluster) -> None:
    wait_until(lambda: all(node["state"] == "serving" for node in cluster.status()["nodes"]))


@pytest.fixture
def loaded(tmp_path: Path, cluster: Cluster) -> Iterator[Cluster]:
    """A cluster under a sweep, which must end with each acknowledged round corrected rightly."""
    unread = {**SMALL, "rate": 500, "consumer_stall": {"at_s": 0, "for_s": 10000}}
    sweep = Sweep(tmp_path / "sweep", {**SMALL, "count": 4, "rate": 500}, unread, seconds=10000)
    with sweep.start(cluster) as process:
        try:
            wait_for_progress(cluster)
            yield cluster
        finally:
            os.killpg(process.pid, signal.SIGINT)
    assert process.returncode == 0
    assert sweep.report()["delivered"] > 0


def wipe(journal: Path, _old: Path) -> None:
    shutil.rmtree(journal)


def put_back_old_copy(journal: Path, old: Path) -> None:
    shutil.rmtree(journal)
    shutil.copytree(old, journal)


def truncate(journal: Path, _old: Path) -> None:
    segment = max(journal.glob("*.segment"))
    os.truncate(segment, len(segment.read_bytes().rstrip(b"\0")) // 2)


def flip_a_bit(journal: Path, _old: Path) -> None:
    segment = max(journal.glob("*.segment"))
    data = bytearray(segment.read_bytes())
    data[data.index(b"SGJL", len(data.rstrip(b"\0")) // 2) + 50] ^= 1
    segment.write_bytes(data)


@pytest.mark.parametrize("harm", [wipe, put_back_old_copy, truncate, flip_a_bit])
def test_every_copy_is_harmed_in_turn(
    tmp_path: Path, loaded: Cluster, harm: Callable[[Path, Path], None]
) -> None:
    for node in range(3):
        journal = journal_of(loaded, node)
        with paused(loaded.node(node)["pid"]):  # A running node renames its segments.
            old = shutil.copytree(journal, tmp_path / f"old{node}")
        wait_for_progress(loaded)
        loaded.kill(node)
        harm(journal, old)
        shutil.rmtree(old)
        wait_for_progress(loaded)
        loaded.up()
        wait_until_whole(loaded)


def test_service_resumes_after_every_node_is_killed(loaded: Cluster) -> None:
    for pid in [node["pid"] for node in loaded.status()["nodes"]]:
        kill(pid)
    loaded.up()
    wait_for_progress(loaded)
    wait_until_whole(loaded)
