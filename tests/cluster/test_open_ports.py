"""Whoever can reach a node's page or control port can neither exhaust the node nor shut others out."""

import os
import socket
import zlib
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from harness import Cluster

MIB = 1 << 20


def address_of(node: dict, port: str) -> tuple[str, int]:
    host, first = node["address"].split(":")
    return ("127.0.0.1", node["page_port"]) if port == "page" else (host, int(first) + 1)


def peak_memory(pid: int) -> int:
    return 1024 * int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0])


@pytest.mark.parametrize("port", ["page", "control"])
def test_no_request_fills_the_memory(make_cluster, port: str) -> None:
    cluster = make_cluster(1)
    node = cluster.node(0)
    packed = zlib.compress(bytes(400 * MIB), wbits=31)
    requests = [
        [b"Content-Encoding: gzip\r\nContent-Length: %d\r\n\r\n" % len(packed), packed],
        [b"Transfer-Encoding: chunked\r\n\r\n", *[b"100000\r\n" + bytes(MIB) + b"\r\n"] * 400, b"0\r\n\r\n"],
        [*[(b"X: " + b"x" * 8000 + b"\r\n") * 131] * 400, b"\r\n"],
        [b"X: ", *[b"x" * MIB] * 400, b"\r\n\r\n"],
    ]
    before = peak_memory(node["pid"])
    for parts in requests:
        with socket.create_connection(address_of(node, port)) as caller, suppress(ConnectionError):
            for part in [b"POST /control/1 HTTP/1.1\r\nHost: localhost\r\n", *parts]:
                caller.sendall(part)
            caller.recv(100)
    assert peak_memory(node["pid"]) - before < 200 * MIB
    assert cluster.node(0)["pid"] == node["pid"]


def test_the_owner_may_send_as_much_as_a_large_catalog(make_cluster) -> None:
    with socket.create_connection(address_of(make_cluster(1).node(0), "control")) as caller:
        caller.sendall(
            b"POST /control/1 HTTP/1.1\r\nConnection: close\r\nContent-Length: %d\r\n\r\n" % (40 * MIB)
            + bytes(40 * MIB)
        )
        assert b"must have the type" in caller.makefile("rb").read()


@pytest.mark.parametrize("sent", [b"", b"\x16"], ids=["silent", "slow"])
@pytest.mark.parametrize("port", ["page", "control"])
def test_strangers_connections_take_few_descriptors_and_stop_no_command(
    make_cluster, port: str, sent: bytes
) -> None:
    cluster: Cluster = make_cluster(1, "--tls")
    node = cluster.node(0)
    before = len(os.listdir(f"/proc/{node['pid']}/fd"))
    with ExitStack() as held:
        for _ in range(600):
            caller = held.enter_context(socket.create_connection(address_of(node, port)))
            with suppress(ConnectionError):
                caller.sendall(sent)
        if port == "page":  # Once it has answered this, it has accepted all of those.
            caller = held.enter_context(socket.create_connection(address_of(node, port)))
            caller.sendall(b"GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n")
            assert len(os.listdir(f"/proc/{node['pid']}/fd")) < before + 100
            assert caller.recv(12) == b"HTTP/1.1 200"
        else:
            cluster.run("job", "list")
            assert len(os.listdir(f"/proc/{node['pid']}/fd")) < before + 300


@pytest.mark.parametrize("flags", [[], ["--shared"]], ids=["private", "shared"])
def test_no_web_page_reaches_etcd(make_cluster, flags: list[str]) -> None:
    host, first = make_cluster(1, *flags).node(0)["address"].split(":")

    def ask(port: int, *headers: str) -> bytes:
        path = "POST /v3/maintenance/status" if port == 2 else "GET /version"
        lines = [f"{path} HTTP/1.1", *headers, "Content-Length: 2", "Connection: close", "", "{}"]
        with socket.create_connection((host, int(first) + port)) as caller, suppress(ConnectionError):
            caller.sendall("\r\n".join(lines).encode())
            return caller.recv(12)
        return b""

    for port in 2, 3:
        assert ask(port, f"Host: {host}") == b"HTTP/1.1 200"
        assert ask(port, f"Host: {host}", "Origin: http://example.test", "Content-Type: text/plain") == b""
        assert ask(port, f"Host: {host}", "User-Agent: Mozilla/5.0") == b""
        assert ask(port, "Host: example.test:7402", "User-Agent: other") == b""


def test_frames_before_hello_take_no_memory(make_cluster) -> None:
    cluster = make_cluster(1)
    node = cluster.node(0)
    host, port = node["address"].split(":")
    before = peak_memory(node["pid"])
    with ExitStack() as held:
        for _ in range(12):
            caller = held.enter_context(socket.create_connection((host, int(port))))
            with suppress(ConnectionError):
                caller.sendall(b"SEAMGR\x01\x00" + (64 * MIB).to_bytes(4, "little") + bytes(63 * MIB))
        assert peak_memory(node["pid"]) - before < 200 * MIB
    assert cluster.node(0)["pid"] == node["pid"]
