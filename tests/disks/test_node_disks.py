"""Nodes whose disks fill up, have a bad block, or lose a model."""

import os
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np
import pytest

import seamgrid as sg
from harness import PROGRAM, TESTS, Cluster, wait_until
from seamgrid.circuits import modular_memory

TIMEOUT = 120
BLOCK = 4096
CIRCUIT = modular_memory(distance=3, rounds=10, p_bulk=0.003, p_seam=0.03)
SHOTS = CIRCUIT.compile_detector_sampler(seed=1).sample(40)


def store(cluster: Cluster) -> None:
    producer = sg.Cluster(cluster.file).open_producer("stream", CIRCUIT)
    for shot in range(len(SHOTS)):
        producer.append_shots(SHOTS[shot : shot + 1])
        producer.flush(TIMEOUT)
    producer.close(TIMEOUT)


def check_stored(cluster: Cluster) -> None:
    consumer = sg.Cluster(cluster.file).open_consumer("stream")
    found = [part.observables for part in iter(lambda: consumer.read(TIMEOUT), None) if part.completes_shot]
    assert np.array_equal(found, sg.Decoder.from_stim_circuit(CIRCUIT).decode_batch(SHOTS))


def all_serve(cluster: Cluster) -> bool:
    return all(node["state"] == "serving" for node in cluster.status()["nodes"])


@contextmanager
def on_bad_disk(cluster: Cluster, number: int) -> Iterator[subprocess.Popen[bytes]]:
    """Runs a stopped node with bad_disk.c."""
    data = cluster.directory / f"node{number}"
    source = TESTS / "bad_disk.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", data / "disk.so", source], check=True)
    words = [PROGRAM, "node", "--cluster", cluster.file, "--id", number, "--dir", data, "--units", 1]
    environment = {**os.environ, "LD_PRELOAD": "./disk.so"}
    with subprocess.Popen([str(word) for word in words], cwd=data, env=environment) as node:
        try:
            yield node
        finally:
            node.kill()


@pytest.mark.parametrize("place", ["middle", "end"])
def test_a_node_with_a_bad_block_starts_and_becomes_whole(cluster: Cluster, place: str) -> None:
    store(cluster)
    cluster.kill(2)
    data = cluster.directory / "node2"
    segment = max((data / "journal").glob("*.segment"))
    last = (len(segment.read_bytes().rstrip(b"\0")) - 1) // BLOCK
    (data / "bad_block").write_text(f"{BLOCK * (last if place == 'end' else last // 2)} {segment.name}")
    with on_bad_disk(cluster, 2) as node:
        wait_until(lambda: node.poll() is not None or (all_serve(cluster) and not segment.exists()))
        assert node.poll() is None
        assert list(data.glob(f"journal/aside-*/{segment.name}"))
        cluster.kill(0)
        check_stored(cluster)


@pytest.mark.parametrize("has_rival", [False, True])
def test_a_full_journal_frees_what_is_deleted(make_cluster: Callable[..., Cluster], has_rival: bool) -> None:
    cluster = make_cluster(1)
    cluster.down()
    data = cluster.directory / "node0"
    size = 400 << 20
    (data / "disk_size").write_text(str(size))
    noise = np.random.default_rng(1).integers(2, size=(100_000, CIRCUIT.num_detectors), dtype=bool)
    rows = np.packbits(noise, axis=1, bitorder="little")

    def segments_size() -> int:
        total = 0
        for file in data.glob("journal/*.segment"):
            with suppress(FileNotFoundError):
                total += file.stat().st_size
        return total

    with on_bad_disk(cluster, 0):
        client = sg.Cluster(cluster.file)
        producer = client.open_producer("hog", CIRCUIT)

        def fills_disk() -> bool:
            try:
                while True:
                    producer.flush(2)
                    producer.append_shots(rows, bit_packed=True)
            except TimeoutError:
                return segments_size() > size // 2 and cluster.node(0)["state"] == "failing"

        wait_until(fills_disk, 600)
        first = min(data.glob("journal/*.segment"))
        if has_rival:  # Another program takes all the room that is given back.
            (data / "no_size").write_text("0")
            (data / "no_size").rename(data / "disk_size")
        client.delete_stream("hog")
        if has_rival:
            wait_until(lambda: not first.exists(), 60)
            (data / "disk_size").write_text(str(size))
        wait_until(lambda: segments_size() < size // 2 and all_serve(cluster), 60)
        store(cluster)
        check_stored(cluster)


def model_file(cluster: Cluster, node: int) -> Path:
    folder = cluster.directory / f"node{node}" / "models"
    wait_until(lambda: [len(file.name) for file in folder.iterdir()] == [64])
    return next(folder.iterdir())


def test_a_producer_gives_its_model_again_when_every_disk_has_lost_it(cluster: Cluster) -> None:
    producer = sg.Cluster(cluster.file).open_producer("stream", CIRCUIT)
    files = [model_file(cluster, node) for node in range(3)]
    cluster.down()
    for file in files:
        file.unlink()
    cluster.up()
    producer.append_shots(SHOTS)
    producer.close(60)
    check_stored(cluster)
