"""Fixtures for tests that drive the built program."""

import subprocess
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

import harness
from harness import Cluster, MakeReleasesCluster, ReleasesCluster

Run = Callable[..., subprocess.CompletedProcess[str]]


@pytest.fixture(scope="session")
def seamgrid() -> Run:
    return harness.seamgrid


@pytest.fixture(scope="session")
def cluster_file(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    """Three local nodes, shared by all tests that don't harm them."""
    shared = Cluster(tmp_path_factory.mktemp("cluster"))
    try:
        shared.up()
        yield shared.file
    finally:
        shared.destroy()


@pytest.fixture
def make_cluster(tmp_path: Path) -> Iterator[Callable[..., Cluster]]:
    """Starts local clusters, as in `make_cluster(5, "--replicas", 3)`, and stops them afterwards."""
    clusters: list[Cluster] = []

    def make(nodes: int = 3, *flags: object) -> Cluster:
        cluster = Cluster(tmp_path / f"cluster{len(clusters)}")
        clusters.append(cluster)
        cluster.up("--nodes", nodes, *flags)
        return cluster

    yield make
    for cluster in clusters:
        cluster.destroy()


@pytest.fixture
def releases_cluster(tmp_path: Path) -> Iterator[MakeReleasesCluster]:
    """Starts clusters of earlier releases, as in `releases_cluster(COMMIT, 3, "--tls")`."""
    clusters: list[Cluster] = []

    def make(commit: str, nodes: int = 1, *flags: object) -> ReleasesCluster:
        cluster = ReleasesCluster(tmp_path / f"old{len(clusters)}", commit)
        clusters.append(cluster)
        cluster.old_up("--nodes", nodes, *flags)
        return cluster

    yield make
    for cluster in clusters:
        cluster.destroy()


@pytest.fixture
def cluster(make_cluster: Callable[..., Cluster]) -> Cluster:
    """Three serving nodes."""
    return make_cluster(3)


@pytest.fixture
def open_path() -> Iterator[Path]:
    """Like `tmp_path`, but other Unix users can read it, as can a node that has left root."""
    with tempfile.TemporaryDirectory() as name:
        Path(name).chmod(0o755)
        yield Path(name)
