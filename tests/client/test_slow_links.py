"""A client whose link is slow, but loses nothing."""

import json
import re
import socket
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

import numpy as np
import stim

import seamgrid as sg
from harness import Cluster, paused
from seamgrid.circuits import modular_memory

TIMEOUT = 120

Watcher = Callable[[bytes], None]


def carry(source: socket.socket, sink: socket.socket, bytes_per_s: float, see: Watcher) -> None:
    with suppress(OSError):
        while chunk := source.recv(4096):
            see(chunk)
            sink.sendall(chunk)
            time.sleep(len(chunk) / bytes_per_s)
    for end in (source, sink):
        with suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)
    source.close()


@contextmanager
def slow_client(cluster: Cluster, bytes_per_s: float, see: Watcher = lambda _: None) -> Iterator[sg.Cluster]:
    """It reaches a cluster of one node through a relay."""
    text = cluster.file.read_text()
    (address,) = re.findall(r'^address = "(.*)"', text, re.MULTILINE)
    host, port = address.split(":")
    with socket.create_server((host, 0)) as relay:
        relay.setsockopt(
            socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400
        )  # So that its window opens in small steps.
        relay.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)

        def accept() -> None:
            with suppress(OSError):
                while True:
                    ends = relay.accept()[0], socket.create_connection((host, int(port)))
                    for way in (ends, ends[::-1]):
                        threading.Thread(target=carry, args=(*way, bytes_per_s, see), daemon=True).start()

        threading.Thread(target=accept, daemon=True).start()
        file = cluster.directory / "relayed.toml"
        file.write_text(text.replace(address, f"{host}:{relay.getsockname()[1]}"))
        try:
            yield sg.Cluster(file)
        finally:
            relay.shutdown(socket.SHUT_RDWR)


def test_a_correction_may_take_seconds_to_arrive(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(1)
    rounds = 500_000  # Each takes a byte.
    circuit = stim.Circuit.generated(
        "repetition_code:memory", distance=2, rounds=20, before_measure_flip_probability=0.001
    )
    with sg.Cluster(cluster.file).open_producer("long", circuit, rounds_per_shot=rounds, core=0) as producer:
        producer.append(np.zeros(producer.model.first_detector(rounds, rounds_per_shot=rounds), np.uint8))
    with slow_client(cluster, rounds / 5) as client:
        assert client.open_consumer("long").read(60).rounds == rounds


def test_a_model_may_take_long_to_upload(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(1)
    circuit = modular_memory(distance=13, rounds=13, p_bulk=0.003, p_seam=0.03)
    other = modular_memory(distance=13, rounds=13, p_bulk=0.002, p_seam=0.03)
    sg.Cluster(cluster.file).open_producer("of the same size", other).close(TIMEOUT)
    (model,) = (cluster.directory / "node0/models").iterdir()
    with slow_client(cluster, model.stat().st_size / 17) as client:
        producer = client.open_producer("slow", circuit)
        producer.append_shots(circuit.compile_detector_sampler(seed=1).sample(1))
        producer.close(TIMEOUT)
        assert producer.acknowledged == 13


def test_a_decoder_outlives_a_stream_that_expires_as_it_opens(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(1)
    circuit = modular_memory(distance=3, rounds=3, p_bulk=0.01, p_seam=0.03)
    shots = circuit.compile_detector_sampler(seed=1).sample(100)
    deleted = []
    sightings: Counter[str] = Counter()
    one_at_a_time = threading.Lock()  # Each direction of each connection has a thread.

    def delete_early(chunk: bytes) -> None:
        """The first stream goes before its producer opens, and the second before its consumer does."""
        with one_at_a_time:
            if b"predict-" not in chunk or len(deleted) == 2:
                return
            for stream in json.loads(cluster.run("stream", "list", "--json").stdout):
                sightings[stream["name"]] += 1
                if len(deleted) < 2 and sightings[stream["name"]] > len(deleted):
                    cluster.run("stream", "delete", stream["name"])
                    deleted.append(stream["name"])

    model = sg.Model.from_stim_circuit(circuit)
    with slow_client(cluster, 1e8, delete_early):
        decoder = sg.Decoder(model, cluster_file=cluster.directory / "relayed.toml")
        assert decoder.decode_batch(shots).tolist() == sg.Decoder(model).decode_batch(shots).tolist()
    assert len(deleted) == 2


def test_status_waits_for_a_distant_node(make_cluster: Callable[..., Cluster]) -> None:
    """Two round trips of 700 ms and one lost packet take 2.4 s. A slow machine only waits longer."""
    cluster = make_cluster(1)
    with paused(cluster.node(0)["pid"]):
        start = time.monotonic()
        assert "unreachable" in cluster.run("status", check=False).stdout
        assert time.monotonic() - start > 2.4
