"""A certificate that release 0.2.0 replaced stays out after an upgrade and `recover`, if a disk remembers."""

import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

import harness
from disks.test_catalog_disks import disk, put_back, saved_catalog_names, start
from harness import Cluster, wait_until


def release(*words: object) -> None:
    program = harness.release("f6cc9c6") / "build" / "seamgrid"
    subprocess.run([program, *map(str, words)], check=True, timeout=600)


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path / "cluster")
    try:
        release("up", "--dir", cluster.directory, "--units", 1, "--tls")
        yield cluster
    finally:
        cluster.destroy()


def test_a_renewal_of_the_second_release_holds_after_recover(cluster: Cluster, tmp_path: Path) -> None:
    def is_admitted(folder: str) -> bool:
        return Cluster(tmp_path / folder).run("stream", "list", check=False).returncode == 0

    release("user", "add", "ada", "--out", tmp_path / "leaked", "--cluster", cluster.file)
    wait_until(lambda: saved_catalog_names(cluster, 0, "ada"))
    release("down", "--dir", cluster.directory)
    copy = shutil.copytree(disk(cluster, 0), cluster.directory / "copy")
    release("up", "--dir", cluster.directory, "--units", 1)
    release("user", "add", "ada", "--renew", "--out", tmp_path / "new", "--cluster", cluster.file)
    release("down", "--dir", cluster.directory)
    cluster.up()
    cluster.run("user", "limit", "last", "--new", "--streams", 1)
    wait_until(lambda: saved_catalog_names(cluster, 2, "last"))
    cluster.down()
    put_back(cluster, 0, copy)
    put_back(cluster, 1, None)
    start(cluster, 0, 1)
    cluster.run("recover", "--yes")
    assert is_admitted("leaked"), "no disk that runs knows better"
    start(cluster, 2)
    wait_until(lambda: is_admitted("new") and not is_admitted("leaked"))
