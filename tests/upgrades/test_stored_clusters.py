"""Stopped clusters that releases wrote, with their journals, catalog, models, cursors and jobs."""

import json
import os
import shutil
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest
import sinter
import stim

import seamgrid as sg
from disks.test_catalog_disks import start
from harness import PROGRAM, ROOT, TESTS, Cluster, kill, wait_until
from sweeping import Sweep

TIMEOUT = 120
NAMES = ("closed", "between-shots", "in-mid-shot", "empty")


class Stored:
    """One release's cluster, and what its streams mean."""

    def __init__(self, version: int, length: int) -> None:
        self.folder = ROOT / "tests" / "stored" / f"cluster-v{version}"
        self.arrays = dict(np.load(self.folder / "streams.npz"))
        self.circuit = stim.Circuit(str(self.arrays["circuit"]))
        self.fetched = self.folder.with_name(f"sweep-v{version}-fetched")
        self.length = length

    def unpack(self, directory: Path, *members: str) -> None:
        subprocess.run(["tar", "-xf", self.folder / "cluster.tar.xz", "-C", directory, *members], check=True)


FIRST = Stored(1, 60)
SECOND, THIRD, FOURTH, FIFTH = (Stored(version, 200) for version in (2, 3, 4, 5))


@pytest.fixture
def stopped_cluster(tmp_path: Path, stored: Stored) -> Iterator[Cluster]:
    """Its addresses are in its catalog, so runs on one machine take turns, by holding a socket's name."""
    with socket.socket(socket.AF_UNIX) as turn:

        def take_turn() -> bool:
            with suppress(OSError):
                turn.bind(f"\0seamgrid-stored-{stored.folder.name}")
            return bool(turn.getsockname())

        wait_until(take_turn, 600)
        cluster = Cluster(tmp_path / "cluster")
        cluster.directory.mkdir()
        stored.unpack(cluster.directory)
        try:
            yield cluster
        finally:
            cluster.destroy()


@pytest.fixture
def stored_cluster(stopped_cluster: Cluster) -> Cluster:
    stopped_cluster.up()
    return stopped_cluster


def finish(client: sg.Cluster, stored: Stored, name: str) -> None:
    producer = client.open_producer(name, stored.circuit, user=str(stored.arrays[f"{name}.user"]))
    assert producer.position.stream_round == stored.arrays[f"{name}.rounds"]
    producer.append_shots(stored.arrays["shots"][producer.position.shot :])
    producer.close(TIMEOUT)


def check(client: sg.Cluster, stored: Stored, name: str) -> None:
    """Reads from the release's cursor to the end, and leaves the cursor where it is."""
    cursor = int(stored.arrays[f"{name}.cursor"])
    consumer = client.open_consumer(name, user=str(stored.arrays[f"{name}.user"]))
    assert consumer.saved.position.stream_round == cursor
    assert consumer.saved.state == (f"{name} up to {cursor}".encode() if cursor else b"")
    parts = list(iter(lambda: consumer.read(TIMEOUT), None))
    assert not any(part.sealed or part.failed for part in parts)
    edges = [np.column_stack([part.shot * stored.length + part.edge_rounds, part.edges]) for part in parts]
    expected = stored.arrays[f"{name}.edges"]
    assert np.array_equal(np.concatenate(edges), expected[expected[:, 0] >= cursor])
    predictions = [part.observables for part in parts if part.completes_shot]
    assert np.array_equal(predictions, stored.arrays[f"{name}.predictions"][cursor // stored.length :])


@pytest.mark.parametrize(
    "stored",
    [FIRST, SECOND, THIRD, FOURTH, FIFTH],
    ids=["e471366", "f6cc9c6", "843e18f", "c689fd7a", "c5f07634"],
)
def test_it_opens_whole(stored_cluster: Cluster, stored: Stored) -> None:
    cluster = stored_cluster

    def streams() -> dict[str, tuple[str, int, int]]:
        found = [each for each in cluster.status()["streams"] if not each["name"].startswith("job-")]
        return {each["name"]: (each["user"], each["acknowledged"], each["confirmed"]) for each in found}

    keys = ("user", "rounds", "cursor")
    expected = {name: tuple(stored.arrays[f"{name}.{key}"].item() for key in keys) for name in NAMES}
    wait_until(lambda: streams() == expected)
    assert {user["name"]: user["max_streams"] for user in cluster.status()["users"]}["ada"] == 50

    client = sg.Cluster(cluster.file)
    for name in NAMES:
        if name != "closed":
            finish(client, stored, name)
        check(client, stored, name)

    wait_until(lambda: cluster.status()["cluster_version"] == 6)
    producer = client.open_producer("new", stored.circuit)
    producer.append_shots(stored.arrays["shots"])
    producer.close(TIMEOUT)
    predictions = [part.observables for part in client.open_consumer("new") if part.completes_shot]
    assert np.array_equal(
        predictions, sg.Decoder.from_stim_circuit(stored.circuit).decode_batch(stored.arrays["shots"])
    )

    if stored is not FIRST:
        return
    # The journals have gained the cluster's identity, so only one that lacks it is set aside.
    cluster.down()
    shutil.rmtree(cluster.directory / "node0" / "journal")
    stored.unpack(cluster.directory, "./node0/journal")
    cluster.up()
    assert [path.parts[-3] for path in cluster.directory.glob("node*/journal/aside-*")] == ["node0"]
    wait_until(lambda: cluster.node(1)["safe_to_stop"])
    cluster.kill(1)
    for name in NAMES:
        check(client, stored, name)


@pytest.mark.parametrize("stored", [FIRST], ids=["e471366"])
def test_a_start_that_fails_in_the_upgrade_keeps_the_journal(
    stopped_cluster: Cluster, stored: Stored
) -> None:
    cluster = stopped_cluster
    for segment in cluster.directory.glob("node[01]/journal/*.segment"):
        segment.touch()  # As in an upgrade in place. Copies would wait for node 2 to confirm them.
    start(cluster, 0, 1)
    data = cluster.directory / "node2"
    source = TESTS / "unreadable_disk.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", data / "disk.so", source], check=True)
    (data / "stuck").touch()
    words = [PROGRAM, "node", "--cluster", cluster.file, "--id", "2", "--dir", data, "--units", "1"]
    with subprocess.Popen(words, cwd=data, env={**os.environ, "LD_PRELOAD": "./disk.so"}) as node:
        try:
            wait_until(lambda: cluster.status()["cluster_version"] == 6)
            time.sleep(5)  # It could have saved the upgraded catalog by now.
        finally:
            kill(node.pid)
    cluster.up()
    assert list(cluster.directory.glob("node*/journal/aside-*")) == []
    check(sg.Cluster(cluster.file), stored, "closed")


@pytest.mark.parametrize(
    "stored", [SECOND, THIRD, FOURTH, FIFTH], ids=["f6cc9c6", "843e18f", "c689fd7a", "c5f07634"]
)
def test_its_jobs_end_with_their_exact_counts(
    stored_cluster: Cluster, stored: Stored, tmp_path: Path
) -> None:
    cluster = stored_cluster
    jobs = json.loads((stored.folder / "jobs.json").read_text())

    if stored in (THIRD, FIFTH):  # These fetches go on top of the release's own.
        for name in "finished", "running":
            shutil.copytree(stored.fetched / name, tmp_path / jobs[name])

    def fetch(job: str) -> dict[str, list[int]]:
        cluster.run("job", "wait", job)
        cluster.run("job", "fetch", job, "--out", tmp_path / job)
        rows = sinter.read_stats_from_csv_files(tmp_path / job / "stats.csv")
        return {row.strong_id: [row.shots, row.errors] for row in rows}

    assert fetch(jobs["finished"]) == fetch(jobs["running"]) == jobs["points"]

    shutil.copy(stored.folder.with_name("sweep-v2") / "memory.stim", tmp_path)
    more = Sweep(tmp_path, {"circuit": "memory.stim", "max_shots": 3000})
    cluster.run("job", "extend", jobs["finished"], more.workload)
    extended = fetch(jobs["finished"])
    assert extended.keys() == jobs["points"].keys()
    assert sorted(shots for shots, _ in extended.values()) == [2000, 3000]
