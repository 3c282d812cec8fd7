"""A running node that missed a revocation, and then can't reach etcd."""

import json
import time
import tomllib
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from ssl import SSLSocket

import numpy as np
import stim

import seamgrid as sg
from cluster.test_shutting_out import connect
from cluster.test_users import add_user
from harness import Cluster, kill, paused, wait_until
from wire import opening

TIMEOUT = 120


def welcomed(user: Cluster, node: dict) -> SSLSocket | None:
    name = tomllib.loads(user.file.read_text())["name"].encode()
    hello = b"\x92\x00\x98\xd9" + bytes([len(name)]) + name + bytes([node["id"]])  # [0, [name, id, ...
    hello += b"\xc0\xc2\xa0\xa0\xc2\x01"  # ... nil, false, "", "", false, 1]]
    caller = connect(node["address"], 0, user.directory / "credentials/client.pem")
    with suppress(OSError), caller.makefile("rb") as replies:
        caller.sendall(opening(hello))
        if replies.read(14)[12:] == b"\x92\x00":
            return caller
    caller.close()
    return None


def is_welcomed(user: Cluster, node: dict) -> bool:
    caller = welcomed(user, node)
    if caller:
        caller.close()
    return caller is not None


def wait_for_hang_up(caller: SSLSocket) -> None:
    with suppress(ConnectionError):
        while caller.recv(4096):
            pass


def test_a_node_that_reaches_nobody_still_serves_its_users(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    """A client may reach the replicas that the node doesn't."""
    cluster = make_cluster(3, "--tls")
    ada = add_user(cluster, "ada", tmp_path)
    alone, *others = cluster.status()["nodes"]
    wait_until(lambda: is_welcomed(ada, alone))
    for node in others:
        kill(node["pid"])
    log = cluster.directory / "node0.log"
    wait_until(lambda: all(f"node {node['id']} can't be reached" in log.read_text() for node in others))
    wait_until(lambda: "no_quorum" in cluster.run("status", check=False).stdout)
    for _ in range(30):
        assert is_welcomed(ada, alone)
        time.sleep(0.1)


def test_a_node_hears_of_a_revocation_from_a_peer_and_its_streams_go_on(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(5, "--tls", "--replicas", 3)
    ada, grace = (add_user(cluster, name, tmp_path) for name in ("ada", "grace"))
    nodes = {node["id"]: node for node in cluster.status()["nodes"]}
    with (
        sg.Cluster(grace.file) as client,
        client.open_producer("kept", stim.DetectorErrorModel("error(0.1) D0 L0")) as producer,
        client.open_consumer("kept") as consumer,
    ):

        def pass_a_shot() -> None:
            producer.append_shots(np.ones((1, 1), bool))
            producer.flush(TIMEOUT)
            assert consumer.read_shots(TIMEOUT).observables.tolist() == [[True]]

        (stream,) = json.loads(grace.run("stream", "list", "--json").stdout)
        deaf, witness, third = (nodes.pop(node) for node in stream["replicas"])
        kill(third["pid"])
        pass_a_shot()  # So both the others know the stream, and the users.
        with welcomed(ada, deaf) as open_connection:
            with paused(deaf["pid"]):
                assert "hasn't heard" in cluster.run("user", "revoke", "ada", check=False).stderr
                wait_until(lambda: not is_welcomed(ada, witness))
                for node in nodes.values():
                    kill(node["pid"])
            wait_for_hang_up(open_connection)
        wait_until(lambda: grace.run("status", check=False).stdout.count("no_quorum") >= 2)
        wait_until(lambda: not is_welcomed(ada, deaf))
        assert "no_quorum" not in ada.run("status", check=False).stdout
        pass_a_shot()
