"""`machine` commands that are mistyped, or run at once."""

import fcntl
import re
import shutil
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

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


def test_a_slow_addition_writes_the_present_members(cluster: Cluster) -> None:
    copy = Path(shutil.copy(cluster.file, cluster.directory / "copy.toml"))
    with cluster.file.open() as held:
        fcntl.flock(held, fcntl.LOCK_EX)
        with adding(cluster.file, 3, free_address()):
            wait_until(lambda: 3 in members(cluster))
            with adding(copy, 4, free_address()):
                pass
            held.close()
    assert "id = 4\n" in cluster.file.read_text()


def test_a_padded_id_names_no_other_machine(cluster: Cluster) -> None:
    for padded, meant in (("010", 10), ("009", 9)):
        assert re.search(rf"node {meant}\b", cluster.run("machine", "drain", padded, check=False).stderr)
