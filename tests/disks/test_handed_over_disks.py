"""Root starts a node on a directory of its own, which it then gives to the node's user."""

import os
import shutil
from pathlib import Path

import pytest

from disks.test_catalog_disks import MakeCluster, disk, roll_back
from harness import Cluster, wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root hands a directory over")


def roots_journal(cluster: Cluster) -> Path:
    """Leaves the stopped node's files to root, with no sign of a copy."""
    cluster.down()
    roll_back(cluster, 0, shutil.copytree(disk(cluster, 0), cluster.directory / "copy"))
    return disk(cluster, 0) / "journal"


def starts_as_a_copy(cluster: Cluster) -> bool:
    cluster.up("--units", 1)
    return "the journal's files are copies" in (cluster.directory / "node0.log").read_text()


def test_a_long_change_of_owner_makes_no_journal_a_copy(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(1, "--units", 1)
    journal = roots_journal(cluster)
    segments = list(journal.glob("*.segment"))
    # Files are listed in no set order, so many kept copies put a segment some clock ticks before the mark.
    for number in range(100):
        (aside := journal / f"aside-{number}").mkdir()
        for segment in segments:
            (aside / segment.name).hardlink_to(segment)
        for filler in range(100):
            (aside / str(filler)).touch()
    for segment in segments:
        segment.touch()
    assert not starts_as_a_copy(cluster)


def test_a_change_of_owner_hides_no_copy(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(1, "--units", 1)
    mark = roots_journal(cluster) / "mark"
    touched = max(segment.stat().st_mtime for segment in mark.parent.glob("*.segment"))

    def is_restored_later() -> bool:
        mark.chmod(0o600)  # As by a restore that leaves the last segment alone.
        return mark.stat().st_ctime > touched + 2

    wait_until(is_restored_later)
    assert starts_as_a_copy(cluster)
