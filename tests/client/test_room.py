"""A user's limits hold whichever node is asked, and whenever."""

import re
import socket
import time
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

import numpy as np
import pytest
import stim

import seamgrid as sg
from harness import Cluster, children, paused, wait_until
from job.test_job_faults import is_etcd
from seamgrid.circuits import modular_memory
from wire import opening, token_in


@contextmanager
def catalog_paused(cluster: Cluster) -> Iterator[None]:
    """Requests that are made meanwhile are all judged before any takes effect, and then race."""
    etcds = [pid for node in cluster.status()["nodes"] for pid in children(node["pid"]) if is_etcd(pid)]
    with ExitStack() as stack:
        for pid in etcds:
            stack.enter_context(paused(pid))
        yield
        time.sleep(1)


def noisy_model(core: int) -> sg.Model:
    """A stream of it reserves about 52 bytes for each round of the core."""
    circuit = stim.Circuit.generated(
        "repetition_code:memory",
        distance=25,
        rounds=100,
        before_measure_flip_probability=0.1,
        before_round_data_depolarization=0.1,
    )
    return sg.Model.from_stim_circuit(circuit).with_window(core=core, buffer=10)


def fill_with_models(cluster: Cluster, client: sg.Cluster) -> None:
    cluster.run("user", "limit", "default", "--model_mib", 1)
    for point in range(100):
        circuit = modular_memory(distance=9, rounds=9, p_bulk=0.001 + point * 1e-5, p_seam=0.03)
        try:
            client.open_producer(f"point {point}", circuit).close()
        except sg.Error:
            continue


def test_a_drained_machine_lifts_no_limit(make_cluster) -> None:
    cluster = make_cluster(4)
    cluster.run("machine", "drain", 3)
    fill_with_models(cluster, sg.Cluster(cluster.file))
    smallest = min(file.stat().st_size for file in (cluster.directory / "node0/models").glob(64 * "?"))
    assert 2**19 < len(cluster.status()["streams"]) * smallest < 1.5 * 2**20


def test_idle_streams_keep_their_room(make_cluster) -> None:
    client = sg.Cluster(make_cluster(1).file)
    circuit = stim.Circuit.generated(
        "surface_code:rotated_memory_z", distance=31, rounds=31, after_clifford_depolarization=0.02
    )
    model = sg.Model.from_stim_circuit(circuit).with_window(core=30000, buffer=100)
    producers = []

    def fill() -> int:
        with pytest.raises(sg.Error, match="no room"):  # noqa: PT012
            for _ in range(1000):
                producers.append(client.open_producer(f"run {len(producers)}", model, rounds_per_shot=31))
        return len(producers)

    at_once = fill()
    time.sleep(13)  # An idle stream's model leaves memory after 10 s.
    assert fill() == at_once


@pytest.mark.parametrize("nodes", [1, 3])
def test_tiny_streams_that_race_a_large_one_get_no_more_than_in_turn(make_cluster, nodes: int) -> None:
    cluster = make_cluster(nodes)
    cluster.run("user", "limit", "default", "--unread_mib", 1)
    client = sg.Cluster(cluster.file)
    large = noisy_model(core=18_000)
    tiny = [noisy_model(core=70 + number) for number in range(60)]

    def opens(name: str, wanted: sg.Model) -> bool:
        try:
            producers.append(client.open_producer(name, wanted))
        except sg.Error as error:
            if "no room for the stream's two windows" not in str(error):
                raise
            return False
        return True

    producers: list[sg.Producer] = []
    assert all(opens(f"alone {number}", each) for number, each in enumerate(tiny))
    for number in range(len(tiny)):
        client.delete_stream(f"alone {number}")
    assert opens("first", large)
    in_turn = sum(opens(f"in turn {number}", each) for number, each in enumerate(tiny))
    assert 0 < in_turn < len(tiny) / 2
    for stream in cluster.status()["streams"]:
        client.delete_stream(stream["name"])
    with ThreadPoolExecutor(1 + len(tiny)) as pool, catalog_paused(cluster):
        first = pool.submit(opens, "large", large)
        time.sleep(0.3)  # Any order is right, but this one tells most.
        others = [pool.submit(opens, f"tiny {number}", each) for number, each in enumerate(tiny)]
    at_once = sum(other.result() for other in others)
    assert at_once <= in_turn if first.result() else at_once == len(tiny)


LONG_SHOT = 1_500_000  # About 3.4 MiB.


def open_long_shot(client: sg.Cluster) -> tuple[sg.Producer, np.ndarray]:
    circuit = stim.Circuit.generated(
        "repetition_code:memory",
        distance=25,
        rounds=20,
        before_measure_flip_probability=0.001,
        before_round_data_depolarization=0.001,
    )
    producer = client.open_producer("long", circuit, rounds_per_shot=LONG_SHOT, core=0)
    events = np.zeros(producer.model.first_detector(LONG_SHOT, rounds_per_shot=LONG_SHOT), np.uint8)
    events[::10] = 1
    return producer, events


def bound_streams(cluster: Cluster, mib: int) -> sg.Cluster:
    cluster.down()
    cluster.file.write_text(
        re.sub(r"stream_unread_mib = .*", f"stream_unread_mib = {mib}", cluster.file.read_text())
    )
    assert f"stream_unread_mib = {mib}\n" in cluster.file.read_text()
    cluster.up()
    return sg.Cluster(cluster.file)


def test_a_whole_shot_ends_at_twice_its_streams_bound(make_cluster) -> None:
    cluster = make_cluster(1)
    producer, events = open_long_shot(bound_streams(cluster, 1))
    with pytest.raises(sg.Error, match="twice the unread_bytes of the stream"):  # noqa: PT012
        producer.append(events)
        producer.flush(120)
    assert cluster.status()["streams"][0]["unread_bytes"] < 2.2 * 2**20
    producer.seal(120)
    assert producer.position.shot == 1


def test_a_whole_shot_may_pass_its_streams_bound_but_never_waits_for_ever(make_cluster) -> None:
    cluster = make_cluster(1)
    client = bound_streams(cluster, 2)
    producer, events = open_long_shot(client)
    producer.append(events)
    producer.flush(120)
    client.delete_stream("long")

    cluster.run("user", "limit", "default", "--unread_mib", 1)
    producer, events = open_long_shot(client)
    with pytest.raises(sg.Error, match="unread_bytes of the user.*shorter shots or windows"):  # noqa: PT012
        producer.append(events)
        producer.flush(120)
    producer.seal(120)
    assert producer.position.shot == 1


@pytest.mark.parametrize("ending", ["close", "seal", "flush", "with"])
def test_a_raised_limit_saves_the_shot_that_did_not_fit(make_cluster, ending: str) -> None:
    cluster = make_cluster(1)
    cluster.run("user", "limit", "default", "--unread_mib", 1)
    client = sg.Cluster(cluster.file)
    producer, events = open_long_shot(client)
    with producer:
        with pytest.raises(sg.Error, match="Have that limit raised"):  # noqa: PT012
            producer.append(events)
            producer.flush(120)
        if ending == "close":
            with pytest.raises(sg.Error, match="Have that limit raised"):
                producer.close(120)
        cluster.run("user", "limit", "default", "--unread_mib", 512)
        if ending != "with":
            getattr(producer, ending)(120)
            assert producer.acknowledged == LONG_SHOT
    assert client.open_producer("long", producer.model).acknowledged == LONG_SHOT


def test_a_consumer_that_hides_its_waiting_meets_the_bound(cluster: Cluster) -> None:
    """It subscribes and says nothing more, while its user's share of the units is too small to keep up."""
    cluster.down()
    cluster.file.write_text(
        re.sub(r"stream_undecoded_mib = .*", "stream_undecoded_mib = 1", cluster.file.read_text())
    )
    cluster.up()
    cluster.run("user", "limit", "default", "--cores", 0.01)
    model = stim.DetectorErrorModel("".join(f"error(0.1) D{bit} L0\n" for bit in range(48)))
    producer = sg.Cluster(cluster.file).open_producer("stream", model)
    name = tomllib.loads(cluster.file.read_text())["name"].encode()
    hello = b"\x92\x00\x98\xd9" + bytes([len(name)]) + name + b"\x00"  # [0, [name, 0, ...
    hello += b"\xc0\xc2\xa0\xa0\xc2\x01"  # ... nil, false, "", "", false, 1]]
    find = b"\x92\x02\x92\x01\x92\x01\x92\xa0\xa6stream"  # [2, [1, [1, ["", "stream"]]]]
    host, port = cluster.node(0)["address"].split(":")
    with socket.create_connection((host, int(port)), 120) as node:
        node.sendall(opening(hello, find))
        received = b""
        while (token := token_in(received)) is None:
            received += node.recv(1 << 16) or pytest.fail("the node hung up")
    # [5, [stream, 1, [0, 0, 0], 2**40, nil, token]]
    numbers = (int(cluster.status()["streams"][0]["id"]), 1 << 40, token)
    subscribe = b"\x92\x05\x96\xcf%b\x01\x93\x00\x00\x00\xcf%b\xc0\xcf%b" % tuple(
        number.to_bytes(8, "big") for number in numbers
    )
    with socket.create_connection((host, int(port))) as node:
        node.sendall(opening(hello, subscribe))
        node.setblocking(False)

        def is_refused() -> bool:
            with suppress(BlockingIOError):
                while node.recv(1 << 16):
                    pass
            with suppress(TimeoutError):
                producer.flush(1)
                producer.append_shots(np.ones((10_000, 48), bool))
            (stream,) = cluster.status()["streams"]
            assert stream["unread_bytes"] < 64 * 2**20
            return bool(stream["refusals"])

        wait_until(is_refused)
