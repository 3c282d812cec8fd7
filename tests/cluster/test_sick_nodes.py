"""Nodes whose units crash, whose files vanish, or that run short of descriptors."""

import itertools
import os
import resource
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pytest
import stim

import seamgrid as sg
from harness import PROGRAM, TESTS, Cluster, kill, seamgrid, wait_until
from seamgrid.circuits import modular_memory

TIMEOUT = 120
CIRCUIT = modular_memory(distance=3, rounds=10, p_bulk=0.003, p_seam=0.03)
SHOTS = CIRCUIT.compile_detector_sampler(seed=1).sample(200)


def store(client: sg.Cluster, name: str) -> None:
    producer = client.open_producer(name, CIRCUIT)
    producer.append_shots(SHOTS)
    producer.close(TIMEOUT)


def read(client: sg.Cluster, name: str) -> list[tuple[int, bool, bytes]]:
    consumer = client.open_consumer(name)
    return [
        (each.shot, each.failed, each.edges.tobytes()) for each in iter(lambda: consumer.read(TIMEOUT), None)
    ]


def states(cluster: Cluster) -> list[str]:
    return [node["state"] for node in cluster.status()["nodes"]]


@pytest.fixture
def frail(cluster: Cluster, tmp_path: Path) -> Iterator[Cluster]:
    """Three nodes that run with sick_units.c and unreadable_disk.c, each in its own directory."""
    library = tmp_path / "sick_units.so"
    sources = [TESTS / name for name in ("sick_units.c", "unreadable_disk.c")]
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, *sources], check=True)
    cluster.down()
    with ExitStack() as nodes:
        for number in range(3):
            data = cluster.directory / f"node{number}"
            command = [
                PROGRAM,
                "node",
                "--cluster",
                cluster.file,
                "--id",
                str(number),
                "--dir",
                data,
                "--units",
                "2",
            ]
            shutil.copy(library, data)  # A node that leaves root can read little else.
            node = subprocess.Popen(command, cwd=data, env={**os.environ, "LD_PRELOAD": f"./{library.name}"})
            nodes.enter_context(node)
            nodes.callback(node.terminate)
        wait_until(lambda: states(cluster) == ["serving"] * 3)
        yield cluster


def test_a_node_whose_units_crash_declines_and_says_so(frail: Cluster) -> None:
    client = sg.Cluster(frail.file)
    store(client, "stream")
    calm = read(client, "stream")
    assert not any(failed for _, failed, _ in calm)
    for number in (0, 1):
        (frail.directory / f"node{number}/crash").touch()
    names = (f"stream {number}" for number in itertools.count())

    def both_are_found_out() -> bool:
        name = next(names)  # Streams prefer each node in turn.
        store(client, name)
        assert read(client, name) == calm
        return states(frail) == ["failing", "failing", "serving"]

    wait_until(both_are_found_out)
    assert "its units crash" in frail.run("status", check=False).stdout


def test_a_node_whose_units_cannot_start_says_so(frail: Cluster) -> None:
    mark = frail.directory / "node1/stillborn"
    mark.touch()
    for pid in frail.node(1)["unit_pids"]:
        kill(pid)
    wait_until(lambda: states(frail) == ["serving", "failing", "serving"])
    assert "units can't start" in frail.run("status", check=False).stdout
    mark.unlink()
    wait_until(lambda: states(frail) == ["serving"] * 3)


def test_status_shows_the_lag_of_a_stream_that_nobody_decodes(frail: Cluster) -> None:
    def lag_ms() -> float:
        return max(user["lag_ms"] for user in frail.status()["users"])

    marks = [frail.directory / f"node{number}/stillborn" for number in range(3)]
    for number, mark in enumerate(marks):
        mark.touch()
        for pid in frail.node(number)["unit_pids"]:
            kill(pid)
    client = sg.Cluster(frail.file)
    store(client, "stream")
    consumer = client.open_consumer("stream")
    wait_until(lambda: lag_ms() > 1000)
    for mark in marks:
        mark.unlink()
    while consumer.read(TIMEOUT):
        pass
    del consumer
    wait_until(lambda: lag_ms() == 0)


@pytest.fixture
def stored(cluster: Cluster) -> list[tuple[int, bool, bytes]]:
    """The corrections of a stream that `cluster` holds unread. Name it before `frail`, which restarts it."""
    store(sg.Cluster(cluster.file), "stream")
    return read(sg.Cluster(cluster.file), "stream")


def test_a_passing_read_error_on_every_node_loses_no_round(
    stored: list[tuple[int, bool, bytes]], frail: Cluster
) -> None:
    marks = [frail.directory / f"node{number}/unreadable" for number in range(3)]
    for mark in marks:
        mark.touch()
    consumer = sg.Cluster(frail.file).open_consumer("stream")
    wait_until(lambda: "disk can't give rounds" in frail.run("status", check=False).stdout)
    for mark in marks:
        mark.unlink()
    assert [(each.shot, each.failed, each.edges.tobytes()) for each in consumer] == stored
    wait_until(lambda: states(frail) == ["serving"] * 3)


def test_a_node_that_cannot_read_its_journal_says_so_and_changes_nothing(
    make_cluster: Callable[..., Cluster],
) -> None:
    cluster = make_cluster(1)
    store(sg.Cluster(cluster.file), "stream")
    cluster.down()
    data = cluster.directory / "node0"
    source = TESTS / "unreadable_disk.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", data / "disk.so", source], check=True)
    (data / "unreadable").touch()
    command = ["node", "--cluster", cluster.file, "--id", 0, "--dir", data, "--units", 1]
    failed = seamgrid(*command, check=False, cwd=data, env={**os.environ, "LD_PRELOAD": "./disk.so"})
    assert failed.returncode == 1
    assert ".segment: Input/output error" in failed.stderr
    cluster.up()
    assert len(read(sg.Cluster(cluster.file), "stream")) == len(SHOTS)


def test_removed_journals_come_back(stored: list[tuple[int, bool, bytes]], cluster: Cluster) -> None:
    files = list(cluster.directory.glob("node*/journal/*.segment"))
    assert len(files) >= 3
    for file in files:
        file.unlink()
    wait_until(lambda: all(file.exists() for file in files))
    cluster.down()
    cluster.up()
    assert read(sg.Cluster(cluster.file), "stream") == stored


def test_journals_that_are_removed_again_and_again_come_back(
    stored: list[tuple[int, bool, bytes]], cluster: Cluster
) -> None:
    files = list(cluster.directory.glob("node*/journal/*.segment"))
    deadline = time.monotonic() + 5
    while time.monotonic() < deadline:
        for folder in {file.parent for file in files}:
            shutil.rmtree(folder, ignore_errors=True)
    wait_until(lambda: all(file.exists() for file in files))
    cluster.down()
    cluster.up()
    assert read(sg.Cluster(cluster.file), "stream") == stored


def test_a_damaged_model_is_mended(stored: list[tuple[int, bool, bytes]], cluster: Cluster) -> None:
    folder = cluster.directory / "node0/models"
    wait_until(lambda: [len(file.name) for file in folder.iterdir()] == [64])
    (file,) = folder.iterdir()
    good = file.read_bytes()
    file.write_bytes(good[:-1] + bytes([good[-1] ^ 1]))
    wait_until(lambda: file.read_bytes() == good)


def test_a_correction_longer_than_a_frame_is_delivered(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(1)
    client = sg.Cluster(cluster.file)
    rounds = (64 << 20) + 1000  # Each takes a byte of its correction.
    circuit = stim.Circuit.generated(
        "repetition_code:memory", distance=2, rounds=20, before_measure_flip_probability=0.001
    )
    flips = 0
    with client.open_producer("long", circuit, rounds_per_shot=rounds, core=0) as producer:
        events = np.zeros(1 << 20, np.uint8)
        events[[7, 8]] = 1  # One flipped measurement explains them.
        for left in range(producer.model.first_detector(rounds, rounds_per_shot=rounds), 0, -len(events)):
            producer.append(events[:left])
            flips += 1
    correction = client.open_consumer("long").read(600)
    assert (correction.rounds, correction.completes_shot) == (rounds, True)
    assert correction.edges.tolist() == [[(at << 20) + 7, (at << 20) + 8] for at in range(flips)]
    assert states(cluster) == ["serving"]


def test_removed_models_come_back(cluster: Cluster) -> None:
    store(sg.Cluster(cluster.file), "stream")
    folders = [cluster.directory / f"node{number}/models" for number in range(3)]
    wait_until(lambda: all([len(file.name) for file in folder.iterdir()] == [64] for folder in folders))
    files = [next(folder.iterdir()) for folder in folders]
    for file in files:
        file.unlink()
    wait_until(lambda: all(file.exists() for file in files))
    cluster.down()
    cluster.up()
    assert len(read(sg.Cluster(cluster.file), "stream")) == len(SHOTS)


def test_idle_clients_leave_a_node_its_descriptors(tmp_path: Path) -> None:
    def few_descriptors() -> None:
        resource.setrlimit(resource.RLIMIT_NOFILE, (160, 160))

    cluster = Cluster(tmp_path / "cluster")
    try:
        command = [PROGRAM, "up", "--nodes", "1", "--units", "1", "--dir", cluster.directory]
        subprocess.run(command, check=True, preexec_fn=few_descriptors)
        node = cluster.node(0)["pid"]
        idle = [sg.Cluster(cluster.file) for _ in range(150)]
        client = sg.Cluster(cluster.file)
        store(client, "stream")
        assert len(read(client, "stream")) == len(SHOTS)
        assert len(os.listdir(f"/proc/{node}/fd")) < 150
        idle.clear()
    finally:
        cluster.destroy()


def test_the_models_of_closed_streams_count_against_their_user(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(1)
    client = sg.Cluster(cluster.file)
    store(client, "first")
    user = cluster.status()["streams"][0]["user"]
    cluster.run("user", "limit", user, "--model_mib", 1)

    def fill() -> None:
        for point in range(100):
            circuit = modular_memory(distance=9, rounds=9, p_bulk=0.001 + point * 1e-5, p_seam=0.03)
            client.open_producer(f"point {point}", circuit).close(TIMEOUT)

    with pytest.raises(sg.Error, match="model_mib"):
        fill()
    store(client, "the same model as the first")
