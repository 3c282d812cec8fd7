"""`machine` commands that are mistyped, or run at once."""

import fcntl
import re
import shutil
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from disks.test_catalog_disks import put_back, start, write
from harness import PROGRAM, Cluster, free_address, kill, wait_until


def members(cluster: Cluster) -> list[int]:
    return [node["id"] for node in cluster.status()["nodes"]]


def first_address(cluster: Cluster) -> tuple[str, int]:
    host, port = re.findall(r'address = "(.*):(\d+)"', cluster.file.read_text())[0]
    return host, int(port)


@contextmanager
def adding(file: Path, node: int, address: str) -> Iterator[None]:
    """Leaves once the node is in the file. It is never started."""
    words = [PROGRAM, "machine", "add", "--id", node, "--address", address, "--cluster", file]
    with subprocess.Popen([str(word) for word in words]) as command:
        try:
            yield
            wait_until(lambda: f"id = {node}\n" in file.read_text())
        finally:
            command.kill()


def test_a_mistyped_port_changes_nothing(cluster: Cluster) -> None:
    before = cluster.file.read_text()
    host, port = first_address(cluster)
    for wrong, reason in ((port + 1, "the next four"), (0, "port 0")):
        words = ["--id", 3, "--address", f"{host}:{wrong}", "--timeout_s", 1]
        assert reason in cluster.run("machine", "add", *words, check=False).stderr
        assert cluster.file.read_text() == before
        assert members(cluster) == [0, 1, 2]


def test_a_removed_node_passes_for_no_new_one(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(4)
    host, port = first_address(cluster)
    removed = cluster.node(0)["pid"]
    cluster.run("machine", "remove", 0)
    try:
        with adding(cluster.file, 4, f"{host}:{port}"):
            pass
        wait_until(lambda: "node 0 answers" in str(cluster.node(4)), 60)
        assert cluster.node(4)["state"] == "unreachable"
    finally:
        kill(removed)


def test_a_slow_addition_writes_the_present_members(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(4)
    other = Cluster(cluster.directory)
    other.file = Path(shutil.copy(cluster.file, cluster.directory / "copy.toml"))
    with cluster.file.open() as held:
        fcntl.flock(held, fcntl.LOCK_EX)
        with adding(cluster.file, 4, free_address()):
            wait_until(lambda: 4 in members(cluster))
            other.run("machine", "remove", 3)
            held.close()
    assert "id = 3\n" not in cluster.file.read_text()


def test_two_additions_that_wait_leave_room_for_a_failure(cluster: Cluster) -> None:
    with adding(cluster.file, 3, free_address()):
        pass
    words = [PROGRAM, "machine", "add", "--id", "4", "--address", free_address(), "--cluster", cluster.file]
    with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as second:
        try:
            assert any("waiting for node" in line for line in second.stderr or ())
            cluster.kill(2)
            cluster.kill(1)
            start(cluster, 1)
            write(cluster, "stream", 1)
            cluster.up("--only", 3)
            wait_until(lambda: "id = 4\n" in cluster.file.read_text())
            cluster.up("--only", 4)
            assert second.wait(300) == 0
        finally:
            second.kill()


def test_a_newcomer_beside_a_dead_node_may_lose_its_disk(cluster: Cluster) -> None:
    cluster.kill(2)
    with adding(cluster.file, 3, free_address()):
        pass
    cluster.up("--only", 3)
    cluster.kill(3)
    put_back(cluster, 3, None)
    cluster.up("--only", 3)
    cluster.up("--only", 2)
    wait_until(lambda: all(node["etcd_voter"] for node in cluster.status()["nodes"]))


def test_the_cluster_file_keeps_its_mode(cluster: Cluster) -> None:
    cluster.file.chmod(0o646)
    with adding(cluster.file, 3, free_address()):
        wait_until(
            lambda: "id = 3\n" in cluster.file.read_text() and cluster.file.stat().st_mode & 0o777 == 0o646,
            60,
        )


def test_a_padded_id_names_no_other_machine(cluster: Cluster) -> None:
    for padded, meant in (("010", 10), ("009", 9)):
        assert re.search(rf"node {meant}\b", cluster.run("machine", "drain", padded, check=False).stderr)


def test_an_awaited_machine_goes_before_its_successor_is_awaited(cluster: Cluster) -> None:
    with adding(cluster.file, 3, free_address()):
        pass
    words = [
        PROGRAM,
        "machine",
        "replace",
        "3",
        "--id",
        "4",
        "--address",
        free_address(),
        "--cluster",
        cluster.file,
    ]
    with subprocess.Popen(words) as command:
        try:
            wait_until(lambda: "id = 4\n" in cluster.file.read_text())
            assert members(cluster) == [0, 1, 2, 4]
            cluster.up("--only", 4)
            assert command.wait(300) == 0
        finally:
            command.kill()
