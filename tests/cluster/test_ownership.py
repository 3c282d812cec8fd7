"""A cluster without credentials belongs to the Unix user who started it."""

import os
import shutil
import socket
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from harness import PROGRAM, Cluster, is_running, seamgrid
from leftovers import leave_streams

NOBODY = 65534
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")


def as_stranger(cluster: Cluster, folder: Path, *arguments: object) -> subprocess.CompletedProcess[str]:
    program = shutil.copy(PROGRAM, folder)
    words = [str(word) for word in (program, *arguments, "--cluster", shutil.copy(cluster.file, folder))]
    return subprocess.run(words, user=NOBODY, capture_output=True, text=True, timeout=120, check=False)


def socket_of(user: int) -> socket.socket:
    os.seteuid(user)
    try:
        return socket.socket()
    finally:
        os.seteuid(0)


def get(address: tuple[str, int], path: str, user: int) -> str:
    """The reply to an HTTP request from a socket of that user's. Empty if the connection is closed."""
    with socket_of(user) as connection:
        connection.connect(address)
        try:
            connection.sendall(
                f"GET {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n".encode()
            )
            return connection.makefile().read()
        except ConnectionError:
            return ""


@needs_root
def test_another_user_gets_nothing(cluster: Cluster, tmp_path: Path, open_path: Path) -> None:
    leave_streams(cluster, tmp_path / "left", "ada")
    refusal = "this cluster belongs to Unix user 0"
    assert refusal in as_stranger(cluster, open_path, "stream", "delete", "--all", "--user", "ada").stderr
    (open_path / "model.dem").write_text("error(0.1) D0 L0\n")
    (open_path / "shots.01").write_text("1\n")
    files = ["--dem", open_path / "model.dem", "--in", open_path / "shots.01"]
    assert refusal in as_stranger(cluster, open_path, "predict", *files).stderr
    assert len(cluster.status()["streams"]) == 1

    node = cluster.node(0)
    host, port = node["address"].split(":")
    for etcd in (host, int(port) + 2), (host, int(port) + 3):
        assert "etcdserver" in get(etcd, "/version", 0)
        assert get(etcd, "/version", NOBODY) == ""
    for path in "/", "/status.json", "/metrics":
        page = ("127.0.0.1", node["page_port"])
        assert "ada" in get(page, path, 0)
        hidden = get(page, path, NOBODY)
        assert "200 OK" in hidden
        assert '"ada"' not in hidden
        assert ">ada<" not in hidden
    for path in [*Path(node["data_dir"]).iterdir(), cluster.directory / "node0.log"]:
        assert path.stat().st_mode & 0o077 == 0, path
        assert path.stat().st_uid != NOBODY


@needs_root
def test_another_users_endless_requests_stop_no_command(cluster: Cluster) -> None:
    host, port = cluster.node(0)["address"].split(":")
    with ExitStack() as held:
        callers = [held.enter_context(socket_of(NOBODY)) for _ in range(300)]
        for caller in callers:
            caller.connect((host, int(port) + 1))
            caller.sendall(b"POST /control/1 HTTP/1.1\r\n")
        with subprocess.Popen([PROGRAM, "status", "--wait_s", "60", "--cluster", cluster.file]) as status:
            while status.poll() is None:
                for caller in callers:
                    with suppress(ConnectionError):
                        caller.sendall(b"X: x\r\n")
                time.sleep(0.5)
        assert status.returncode == 0


@needs_root
def test_a_shared_cluster_serves_every_user(make_cluster: Callable[..., Cluster], open_path: Path) -> None:
    assert as_stranger(make_cluster(1, "--shared"), open_path, "stream", "list").returncode == 0


@needs_root
def test_nodes_leave_root_though_only_root_can_read_their_libraries(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    """As with a wheel that is installed under /root."""
    linked = subprocess.run(["ldd", PROGRAM], capture_output=True, text=True, check=True).stdout
    library = next(Path(word) for word in linked.split() if "/libcpp-httplib.so" in word)
    (private := tmp_path / "libraries").mkdir(mode=0o700)
    # Under a name that the system's own copy doesn't have.
    old, new = library.name.encode() + b"\0", library.name.replace("lib", "own", 1).encode() + b"\0"
    (private / new[:-1].decode()).write_bytes(library.read_bytes().replace(old, new))
    (program := private / "seamgrid").write_bytes(PROGRAM.read_bytes().replace(old, new))
    program.chmod(0o755)
    cluster = make_cluster(1)
    cluster.down()
    words = [program, "up", "--dir", cluster.directory, "--units", "2"]
    subprocess.run(words, env=os.environ | {"LD_LIBRARY_PATH": str(private)}, check=True, timeout=600)
    assert Path(f"/proc/{cluster.node(0)['pid']}").stat().st_uid != 0
    (tmp_path / "model.dem").write_text("error(0.1) D0 L0\n")
    words = ["predict", "--dem", tmp_path / "model.dem", "--in_format", "01", "--cluster", cluster.file]
    assert seamgrid(*words, stdin="1\n0\n").stdout == "1\n0\n"


@needs_root
def test_a_node_that_cannot_leave_root_runs_only_if_told_to(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    (program := Path(shutil.copy(PROGRAM, tmp_path))).chmod(0o700)
    cluster = make_cluster(1)
    cluster.down()
    words = [program, "up", "--dir", cluster.directory, "--units", "2"]
    refused = subprocess.run(words, capture_output=True, text=True, check=False, timeout=600)
    assert refused.returncode != 0
    assert f"chmod o+rx {program}" in refused.stderr
    subprocess.run(words, env=os.environ | {"SEAMGRID_STAY_ROOT": "1"}, check=True, timeout=600)
    assert Path(f"/proc/{cluster.node(0)['pid']}").stat().st_uid == 0


@needs_root
def test_a_node_runs_where_root_is_the_only_user(tmp_path: Path) -> None:
    script = """trap '"$0" down --dir cluster' EXIT; "$0" up --nodes 1 --units 1 --dir cluster"""
    words = ["unshare", "--map-root-user", "bash", "-c", script, PROGRAM]
    subprocess.run(words, cwd=tmp_path, check=True, timeout=600)


def test_a_node_starts_in_a_linked_directory(make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = make_cluster(1)
    cluster.down()
    shutil.rmtree(cluster.directory / "node0")
    (tmp_path / "disk").mkdir()
    (link := cluster.directory / "node0").symlink_to(tmp_path / "disk")
    try:
        cluster.up()
        assert (tmp_path / "disk" / "journal").exists()
    finally:
        cluster.down()
        link.unlink()


def test_down_finds_the_nodes_of_a_renamed_folder(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(1)
    old = cluster.node(0)["pid"]
    renamed = cluster.directory.rename(tmp_path / "renamed")
    try:
        cluster.up("--nodes", 1)
    finally:
        stopped = seamgrid("down", "--dir", renamed).stdout
    assert stopped == "Nodes stopped: 1\n"
    assert not is_running(old)
    assert cluster.node(0)["state"] == "serving"


@needs_root
def test_a_refused_start_changes_nothing_in_a_running_nodes_directory(make_cluster) -> None:
    running, other = make_cluster(1, "--tls"), make_cluster(1, "--tls")
    other.down()
    directory = running.directory / "node0"

    def credentials() -> dict[str, bytes]:
        return {file.name: file.read_bytes() for file in (directory / "control/credentials").iterdir()}

    before = credentials()
    assert "another node is using" in other.run("node", "--id", 0, "--dir", directory, check=False).stderr
    assert credentials() == before != {}
