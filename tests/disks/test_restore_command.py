"""`seamgrid restore`: marking a directory as a copy, and drills."""

import hashlib
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

import seamgrid as sg
from disks.test_catalog_disks import CIRCUIT, MakeCluster, all_serve, check, disk, roll_back, start, write
from harness import Cluster, seamgrid, wait_until
from upgrades import test_stored_clusters as stored_clusters


@pytest.fixture
def drill(tmp_path: Path) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path / "drill")
    yield cluster
    cluster.destroy()


def contents(directory: Path) -> dict[Path, tuple[int, bytes]]:
    files = (path for path in directory.rglob("*") if path.is_file())
    return {path: (path.stat().st_ctime_ns, hashlib.sha256(path.read_bytes()).digest()) for path in files}


def stream_names(cluster: Cluster) -> set[str]:
    return {stream["name"] for stream in cluster.status()["streams"]}


def append_shots(cluster: Cluster, count: int) -> int:
    """Returns how many the stream had before."""
    with sg.Cluster(cluster.file) as client, client.open_producer("stream", CIRCUIT) as producer:
        before = producer.position.shot
        producer.append_shots(CIRCUIT.compile_detector_sampler(seed=before).sample(count))
        producer.flush(120)
    return before


def test_a_marked_snapshot_waits_for_the_node_that_has_the_later_rounds(cluster: Cluster) -> None:
    append_shots(cluster, 10)
    wait_until(lambda: all_serve(cluster))
    cluster.down()
    snapshot = shutil.copytree(disk(cluster, 0), cluster.directory / "snapshot")
    start(cluster, 0, 1)
    append_shots(cluster, 10)
    cluster.down()
    roll_back(cluster, 0, snapshot)
    seamgrid("restore", disk(cluster, 0))

    start(cluster, 0, 2)

    def waits() -> bool:
        return any("first start node 1" in (node["problem"] or "") for node in cluster.status()["nodes"])

    wait_until(lambda: waits() or all(cluster.node(node)["state"] == "serving" for node in (0, 2)))
    assert waits()
    start(cluster, 1)
    wait_until(lambda: all_serve(cluster))
    assert append_shots(cluster, 1) == 20


@pytest.mark.parametrize("nodes", [(0, 1, 2), (1,)], ids=["all", "one"])
def test_a_drill_beside_the_live_cluster_changes_neither_it_nor_the_backups(
    make_cluster: MakeCluster, drill: Cluster, tmp_path: Path, nodes: tuple[int, ...]
) -> None:
    live = make_cluster(3, "--tls")
    live.run("init")
    write(live, "stream", 1)
    wait_until(lambda: all_serve(live))
    live.down()
    backups = [shutil.copytree(disk(live, node), tmp_path / "backups" / str(node)) for node in nodes]
    before = contents(tmp_path / "backups")
    live.up()
    write(live, "later", 2)

    seamgrid("restore", *backups, "--as", drill.directory)
    drill.run("recover", "--yes")
    assert stream_names(drill) == {"stream"}
    with sg.Cluster(drill.file) as copy, sg.Cluster(live.file) as original:
        edges = [
            [part.edges.tolist() for part in client.open_consumer("stream", user="admin")]
            for client in (copy, original)
        ]
        assert edges[0] == edges[1]
        copy.open_producer("practice", CIRCUIT).close(120)
    drill.run("stream", "delete", "stream", "--user", "admin")

    assert stream_names(drill) == {"practice"}
    assert stream_names(live) == {"stream", "later"}
    check(live, "stream", 1)
    assert contents(tmp_path / "backups") == before


@pytest.mark.parametrize("stored", [stored_clusters.FIRST, stored_clusters.FOURTH], ids=["first", "fourth"])
def test_an_earlier_releases_backup_can_be_tried(
    drill: Cluster, tmp_path: Path, stored: stored_clusters.Stored
) -> None:
    stored.unpack(tmp_path)
    seamgrid("restore", *sorted(tmp_path.glob("node*/")), "--as", drill.directory)
    drill.run("recover", "--yes")
    with sg.Cluster(drill.file) as client:
        stored_clusters.check(client, stored, "closed")


def test_a_write_protected_backup_can_be_tried(make_cluster: MakeCluster, drill: Cluster) -> None:
    live = make_cluster(1)
    write(live, "stream", 1)
    live.down()
    subprocess.run(["chmod", "-R", "a-w", disk(live, 0)], check=True)
    try:
        seamgrid("restore", disk(live, 0), "--as", drill.directory)
    finally:
        subprocess.run(["chmod", "-R", "u+w", disk(live, 0)], check=True)
    drill.run("recover", "--yes")
    check(drill, "stream", 1)
    write(drill, "practice", 2)


def test_bad_input_changes_nothing(make_cluster: MakeCluster, drill: Cluster, tmp_path: Path) -> None:
    one, other = make_cluster(1), make_cluster(1)
    one.down()
    twin = shutil.copytree(disk(one, 0), tmp_path / "twin")

    def refusal(*words: object) -> str:
        result = seamgrid("restore", *words, check=False)
        assert result.returncode == 1
        assert not drill.directory.exists()
        return result.stderr

    assert "another node is using" in refusal(disk(other, 0))
    other.down()
    assert "isn't a node's directory" in refusal(one.directory)
    assert "isn't a node's directory" in refusal(one.directory, "--as", drill.directory)
    assert "different clusters" in refusal(disk(one, 0), disk(other, 0), "--as", drill.directory)
    assert "both of node 0" in refusal(disk(one, 0), twin, "--as", drill.directory)
    assert "needs a new directory" in refusal(twin, "--as", one.directory)
    (twin / "control/catalog").write_bytes(b"damaged")
    assert "twin/control/catalog" in refusal(twin, "--as", drill.directory)
