"""What was revoked stays out, and no late command undoes a later one."""

import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import threading
import time
import tomllib
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from cluster.test_users import add_user
from harness import PROGRAM, Cluster, wait_until
from jobs import Job, generators_of
from sweeping import SMALL, Sweep
from wire import opening


def test_a_revoked_users_jobs_are_cancelled(make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = make_cluster(3, "--tls")
    ada = add_user(cluster, "ada", tmp_path)
    cluster.run("user", "limit", "ada", "--streams", 1)
    endless = {**SMALL, "rate": 100}
    running, queued, others = (
        Job(who, Sweep(tmp_path / name, endless, seconds=10000))
        for who, name in [(ada, "running"), (ada, "queued"), (cluster, "others")]
    )
    running.wait_for_shots()
    cluster.run("user", "revoke", "ada")
    running.cluster = queued.cluster = cluster
    wait_until(lambda: running.show()["state"] == queued.show()["state"] == "cancelled")
    assert running.shots()[0] > 0
    others.wait_for_shots()
    assert others.show()["state"] == "running"
    assert "revoked" in cluster.run("job", "extend", running.id, running.sweep.workload, check=False).stderr


def test_a_renewal_spares_no_job_that_the_lead_has_yet_to_cancel(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(1, "--tls")
    job = Job(
        add_user(cluster, "ada", tmp_path), Sweep(tmp_path / "job", {**SMALL, "rate": 100}, seconds=10000)
    )
    job.wait_for_shots()
    (generator,) = generators_of(cluster.node(0)["pid"])
    os.kill(generator, signal.SIGSTOP)
    cluster.run("user", "revoke", "ada")
    cluster.run("user", "add", "ada", "--renew", "--out", tmp_path / "renewed")
    cluster.kill(0)
    cluster.up()
    job.cluster = cluster
    wait_until(lambda: job.show()["state"] == "cancelled")


def connect(address: str, port: int, certificate: Path) -> ssl.SSLSocket:
    """To that port of a node, counted from its first."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(certificate)
    host, first = address.split(":")
    return context.wrap_socket(socket.create_connection((host, int(first) + port), timeout=60))


def answers(address: str, port: int, certificate: Path) -> bool:
    try:
        with connect(address, port, certificate) as caller:
            caller.sendall(b"GET /version HTTP/1.1\r\nHost: localhost\r\n\r\n")
            return caller.recv(1) != b""
    except (ssl.SSLError, ConnectionError):
        return False


def test_a_removed_machines_certificate_opens_nothing(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(4, "--tls")
    credentials = cluster.directory / "credentials"
    removed = Path(shutil.copy(credentials / "node3.pem", tmp_path))
    gone = cluster.node(3)["address"]
    addresses = [cluster.node(node)["address"] for node in range(3)]

    def open_to(certificate: Path) -> int:
        return sum(answers(address, port, certificate) for address in addresses for port in (1, 2, 3))

    assert open_to(removed) == 9
    cluster.kill(3)
    cluster.run("machine", "remove", 3)
    wait_until(lambda: open_to(removed) == 0)
    assert open_to(credentials / "node1.pem") == 9

    shutil.rmtree(cluster.directory / "node3")
    words = [PROGRAM, "machine", "add", "--id", "3", "--address", gone, "--cluster", cluster.file]
    with subprocess.Popen(words) as adding:
        wait_until(lambda: gone in cluster.file.read_text())
        cluster.up("--only", 3)
        assert adding.wait(300) == 0
    cluster.down()
    cluster.up()
    assert open_to(removed) == 0
    assert open_to(credentials / "node3.pem") == 9


def is_welcomed(user: Cluster, address: str) -> bool:
    """By node 0."""
    name = tomllib.loads(user.file.read_text())["name"].encode()
    hello = b"\x92\x00\x98\xd9" + bytes([len(name)]) + name + b"\x00"  # [0, [name, 0, ...
    hello += b"\xc0\xc2\xa0\xa0\xc2\x01"  # ... nil, false, "", "", false, 1]]
    with connect(address, 0, user.directory / "credentials/client.pem") as caller, suppress(OSError):
        caller.sendall(opening(hello))
        return caller.makefile("rb").read(14)[12:] == b"\x92\x00"
    return False


def test_a_node_that_missed_a_revocation_admits_nobody_until_it_has_read_the_catalog(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(3, "--tls")
    ada, grace = (add_user(cluster, name, tmp_path) for name in ("ada", "grace"))
    address = cluster.node(0)["address"]
    cluster.down()  # Each node has now saved them.
    cluster.up()
    wait_until(lambda: is_welcomed(ada, address))
    cluster.kill(0)
    assert "node 0 hasn't heard" in cluster.run("user", "revoke", "ada", check=False).stderr
    cluster.down()
    with subprocess.Popen(
        [PROGRAM, "up", "--dir", cluster.directory, "--only", "0", "--units", "2"]
    ) as alone:
        try:
            wait_until(lambda: "no_quorum" in cluster.run("status", check=False).stdout)
            assert not is_welcomed(ada, address)
        finally:
            alone.terminate()
    cluster.up()
    wait_until(lambda: is_welcomed(grace, address))
    assert not is_welcomed(ada, address)


@contextmanager
def recorded(cluster: Cluster, directory: Path) -> Iterator[tuple[Cluster, Callable[[], None]]]:
    """The cluster through a proxy, and what sends node 0 all that has passed it once more."""
    host, port = cluster.node(0)["address"].split(":")
    bodies: list[bytes] = []

    def post(body: bytes) -> tuple[int, bytes]:
        with closing(HTTPConnection(host, int(port) + 1)) as node:
            node.request("POST", "/control/1", body, {"Content-Type": "application/x-seamgrid"})
            reply = node.getresponse()
            return reply.status, reply.read()

    class Proxy(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            bodies.append(body := self.rfile.read(int(self.headers["Content-Length"])))
            status, reply = post(body)
            self.send_response_only(status)
            self.send_header("Content-Length", str(len(reply)))
            self.end_headers()
            self.wfile.write(reply)

    def repeat() -> None:
        for body in bodies:
            while post(body)[0] == 503:
                time.sleep(0.1)

    with ThreadingHTTPServer((host, 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        directory.mkdir()
        name = tomllib.loads(cluster.file.read_text())["name"]
        node = f'id = 0, address = "{host}:{port}", control_port = {proxy.server_port}'
        Cluster(directory).file.write_text(f'version = 1\nname = "{name}"\nnodes = [{{ {node} }}]\n')
        try:
            yield Cluster(directory), repeat
        finally:
            proxy.shutdown()


def test_a_finished_command_does_not_strike_again(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(4)
    with recorded(cluster, tmp_path / "proxied") as (proxied, repeat):
        proxied.run("user", "limit", "ada", "--streams", 1)
        proxied.run("machine", "drain", 3)
        cluster.run("user", "limit", "ada", "--streams", 50)
        cluster.run("machine", "add", "--id", 3, "--address", cluster.node(3)["address"])
        repeat()
    assert [user["max_streams"] for user in json.loads(cluster.run("user", "list", "--json").stdout)] == [50]
    assert cluster.node(3)["state"] == "serving"


def test_remove_revokes_the_certificate_in_use_and_closes_its_connections(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(4, "--tls")
    removed = Path(shutil.move(cluster.directory / "credentials/node3.pem", tmp_path))
    cluster.run("credentials")  # It makes another, which the machine never gets.
    addresses = [cluster.node(node)["address"] for node in range(3)]

    def is_open(link: HTTPConnection) -> bool:
        try:
            link.request("GET", "/version")
            return b"etcd" in link.getresponse().read()
        except OSError:
            return False

    with ExitStack() as held:
        links = [held.enter_context(closing(HTTPConnection(address))) for address in addresses]
        for link, address in zip(links, addresses, strict=True):
            link.sock = connect(address, 2, removed)
        assert all(map(is_open, links))
        cluster.kill(3)
        cluster.run("machine", "remove", 3)
        assert not any(answers(address, 2, removed) for address in addresses)
        assert not any(map(is_open, links))
