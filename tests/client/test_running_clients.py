"""What a client that has run for a while must still do."""

import contextlib
import multiprocessing
import subprocess
import threading
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import stim

import seamgrid
from client.test_python_clients import memory
from harness import Cluster, MakeReleasesCluster, bring_in, kill


def test_new_loops_and_forked_children_know_the_new_machines(make_cluster: Callable[..., Cluster]) -> None:
    nodes = make_cluster(1, "--units", 1)
    client, first = seamgrid.Cluster(nodes.file), nodes.node(0)["pid"]
    running = client.open_producer("running", memory())
    bring_in(nodes, 1, "replace", 0)
    running.close(120)
    with contextlib.suppress(ProcessLookupError):
        kill(first)
    child = multiprocessing.get_context("fork").Process(target=client.open_producer, args=["child", memory()])
    child.start()
    try:
        client.open_producer("prompt", memory(), low_latency=True).close(120)
    finally:
        child.join()
    assert child.exitcode == 0


def test_a_stream_that_makes_progress_is_saved_though_its_neighbour_is_stuck(
    make_cluster: Callable[..., Cluster],
) -> None:
    nodes = make_cluster(1, "--units", 1)
    for user in "stuck", "slow":
        nodes.run("user", "limit", user, "--unread_mib", 1, "--new")
    client, events = seamgrid.Cluster(nodes.file), np.ones((150_000, 120), bool)
    producers = [
        client.open_producer("q", memory(), when_full="raise", user=user) for user in ("stuck", "slow")
    ]
    for producer in producers:
        producer.append_shots(events)
    consumer, has_left = seamgrid.Cluster(nodes.file).open_consumer("q", user="slow"), threading.Event()

    def read_in_twenty_seconds() -> None:
        while not has_left.wait(0.2):
            consumer.confirm([consumer.read(120) for _ in range(1500)][-1])

    with ThreadPoolExecutor(1) as pool:
        pool.submit(read_in_twenty_seconds)
        try:
            with pytest.raises(seamgrid.Error, match="stuck"), client:
                pass
        finally:
            has_left.set()
        assert producers[1].acknowledged == producers[1].position.stream_round


def test_a_sealed_shots_refusal_isnt_the_next_ones(make_cluster: Callable[..., Cluster]) -> None:
    nodes = make_cluster(1, "--units", 1)
    nodes.run("user", "limit", "default", "--unread_mib", 1)
    circuit = stim.Circuit.generated(
        "repetition_code:memory",
        distance=801,
        rounds=30_000,
        before_round_data_depolarization=1e-4,
        before_measure_flip_probability=1e-4,
    )
    producer = seamgrid.Cluster(nodes.file).open_producer("loud", circuit, core=0, rule="plain")
    with pytest.raises(seamgrid.Error, match="seal the shot"):
        (
            producer.append(np.random.default_rng(1).integers(2, size=800 * 29_000, dtype=bool)),
            producer.flush(120),
        )
    producer.seal()

    def go_on() -> None:
        producer.append(np.zeros(800, bool))
        producer.flush(120)

    with ThreadPoolExecutor() as pool:
        next_shot = pool.submit(go_on)
        with contextlib.suppress(TimeoutError):  # Either call may wait for a reader, but isn't hopeless.
            next_shot.result(0.5)
        nodes.run("user", "limit", "default", "--unread_mib", 100)
        next_shot.result()


def test_a_seal_that_is_saved_needs_no_wait(cluster_file: Path) -> None:
    producer = seamgrid.Cluster(cluster_file).open_producer(uuid.uuid4().hex, memory())
    producer.append(np.zeros(60, bool))
    producer.seal()
    for _ in range(1000):
        producer.seal(timeout=0)
    assert producer.position == seamgrid.Position(1, 0, 3)


def test_a_python_cursor_of_f6cc9c6_in_mid_shot_opens_whole(releases_cluster: MakeReleasesCluster) -> None:
    """Its bytes are those of a C++ consumer's 64-bit tally of 1, so only the caller knows whose it is."""
    nodes, circuit = releases_cluster("f6cc9c6"), memory(rounds=200)
    script = f"""
import numpy, seamgrid, stim
client = seamgrid.Cluster({str(nodes.file)!r})
producer = client.open_producer("q", {circuit!r}, core=64)
producer.append(numpy.zeros(producer.model.first_detector(100), bool))
producer.flush(120)
with client.open_consumer("q") as consumer:
    consumer.confirm(consumer.read(120), bytes(5))
"""
    subprocess.run([nodes.python, "-c", script], check=True)
    nodes.upgrade()
    client = seamgrid.Cluster(nodes.file)
    producer = client.open_producer("q", circuit, core=64)
    producer.append_shots(np.zeros((1, circuit.num_detectors), bool))
    producer.close(120)
    consumer = client.open_consumer("q", cursor_by_python=True)
    assert (consumer.saved.position.round, consumer.saved.state) == (64, bytes(5))
    assert [each.observables.tolist() for each in consumer if each.completes_shot] == [[0]]
