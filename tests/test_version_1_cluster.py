"""A stopped cluster that release 1 wrote, with its journals, catalog, models and cursors."""

import shutil
import socket
import subprocess
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest
import stim

import seamgrid as sg
from harness import ROOT, Cluster, wait_until

TIMEOUT = 120
FOLDER = ROOT / "tests" / "stored" / "cluster-v1"
STORED = dict(np.load(FOLDER / "streams.npz"))
NAMES = ("closed", "between-shots", "in-mid-shot", "empty")
CIRCUIT = stim.Circuit(str(STORED["circuit"]))
LENGTH = 60


def unpack(directory: Path, *members: str) -> None:
    subprocess.run(["tar", "-xf", FOLDER / "cluster.tar.xz", "-C", directory, *members], check=True)


@pytest.fixture
def stored_cluster(tmp_path: Path) -> Iterator[Cluster]:
    """Its addresses are in its catalog, so runs on one machine take turns, by holding a socket's name."""
    with socket.socket(socket.AF_UNIX) as turn:

        def take_turn() -> bool:
            with suppress(OSError):
                turn.bind("\0seamgrid-stored-cluster-v1")
            return bool(turn.getsockname())

        wait_until(take_turn, 600)
        cluster = Cluster(tmp_path / "cluster")
        cluster.directory.mkdir()
        unpack(cluster.directory)
        try:
            cluster.up()
            yield cluster
        finally:
            cluster.destroy()


def finish(client: sg.Cluster, name: str) -> None:
    producer = client.open_producer(name, CIRCUIT, user=str(STORED[f"{name}.user"]))
    assert producer.position.stream_round == STORED[f"{name}.rounds"]
    producer.append_shots(STORED["shots"][producer.position.shot :])
    producer.close(TIMEOUT)


def check(client: sg.Cluster, name: str) -> None:
    """Reads from the release's cursor to the end, and leaves the cursor where it is."""
    cursor = int(STORED[f"{name}.cursor"])
    consumer = client.open_consumer(name, user=str(STORED[f"{name}.user"]))
    assert consumer.saved.position.stream_round == cursor
    assert consumer.saved.state == (f"{name} up to {cursor}".encode() if cursor else b"")
    parts = list(iter(lambda: consumer.read(TIMEOUT), None))
    assert not any(part.sealed or part.failed for part in parts)
    edges = [np.column_stack([part.shot * LENGTH + part.edge_rounds, part.edges]) for part in parts]
    expected = STORED[f"{name}.edges"]
    assert np.array_equal(np.concatenate(edges), expected[expected[:, 0] >= cursor])
    predictions = [part.observables for part in parts if part.completes_shot]
    assert np.array_equal(predictions, STORED[f"{name}.predictions"][cursor // LENGTH :])


def test_it_opens_whole(stored_cluster: Cluster) -> None:
    cluster = stored_cluster

    def streams() -> dict[str, tuple[str, int, int]]:
        found = cluster.status()["streams"]
        return {each["name"]: (each["user"], each["acknowledged"], each["confirmed"]) for each in found}

    keys = ("user", "rounds", "cursor")
    stored = {name: tuple(STORED[f"{name}.{key}"].item() for key in keys) for name in NAMES}
    wait_until(lambda: streams() == stored)
    assert {user["name"]: user["max_streams"] for user in cluster.status()["users"]}["ada"] == 50

    client = sg.Cluster(cluster.file)
    for name in NAMES:
        if name != "closed":
            finish(client, name)
        check(client, name)

    wait_until(lambda: cluster.status()["cluster_version"] == 2)
    producer = client.open_producer("new", CIRCUIT)
    producer.append_shots(STORED["shots"])
    producer.close(TIMEOUT)
    predictions = [part.observables for part in client.open_consumer("new") if part.completes_shot]
    assert np.array_equal(predictions, sg.Decoder.from_stim_circuit(CIRCUIT).decode_batch(STORED["shots"]))

    # The journals have gained the cluster's identity, so only one that lacks it is set aside.
    cluster.down()
    shutil.rmtree(cluster.directory / "node0" / "journal")
    unpack(cluster.directory, "./node0/journal")
    cluster.up()
    assert [path.parts[-3] for path in cluster.directory.glob("node*/journal/aside-*")] == ["node0"]
    wait_until(lambda: cluster.node(1)["safe_to_stop"])
    cluster.kill(1)
    for name in NAMES:
        check(client, name)
