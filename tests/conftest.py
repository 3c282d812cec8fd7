"""Fixtures for tests that drive the built program."""

from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from harness import Cluster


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
def cluster(make_cluster: Callable[..., Cluster]) -> Cluster:
    """Three serving nodes."""
    return make_cluster(3)
