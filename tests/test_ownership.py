"""A cluster without credentials belongs to the Unix user who started it."""

import os
import shutil
import socket
import subprocess
from collections.abc import Callable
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


def get(address: tuple[str, int], path: str, user: int) -> str:
    """The reply to an HTTP request from a socket of that user's. Empty if the connection is closed."""
    os.seteuid(user)
    try:
        connection = socket.socket()
    finally:
        os.seteuid(0)
    with connection:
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
def test_a_shared_cluster_serves_every_user(make_cluster: Callable[..., Cluster], open_path: Path) -> None:
    assert as_stranger(make_cluster(1, "--shared"), open_path, "stream", "list").returncode == 0


@needs_root
def test_nodes_stay_root_if_only_root_can_read_their_libraries(
    make_cluster: Callable[..., Cluster], tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """As with a wheel that is installed under /root."""
    linked = subprocess.run(["ldd", PROGRAM], capture_output=True, text=True, check=True).stdout
    (private := tmp_path / "libraries").mkdir(mode=0o700)
    shutil.copy(next(word for word in linked.split() if "/libc.so" in word), private)
    monkeypatch.setenv("LD_LIBRARY_PATH", str(private))
    cluster = make_cluster(1)
    assert Path(f"/proc/{cluster.node(0)['pid']}").stat().st_uid == 0
    assert "can't run this program" in (cluster.directory / "node0.log").read_text()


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
