"""A majority whose journals can't write at all. On a real full disk, a node may still free some room."""

import subprocess
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest

import seamgrid as sg
from disks.test_node_disks import CIRCUIT, SHOTS, TIMEOUT, all_serve
from harness import TESTS, Cluster, wait_until


@pytest.mark.parametrize("count", [3, 5])
def test_it_acknowledges_and_corrects_nothing_until_it_has_room(
    make_cluster: Callable[..., Cluster], tmp_path: Path, monkeypatch: pytest.MonkeyPatch, count: int
) -> None:
    library, source = tmp_path / "disk.so", TESTS / "bad_disk.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    cluster = make_cluster(5, "--units", 1)
    marks = [cluster.directory / f"node{node}" / "no_room" for node in range(count)]
    client = sg.Cluster(cluster.file)
    producer, consumer = client.open_producer("stream", CIRCUIT), client.open_consumer("stream")
    producer.append_shots(SHOTS[:1])
    producer.flush(TIMEOUT)
    while not consumer.read(TIMEOUT).completes_shot:
        pass

    for mark in marks:
        mark.touch()
    producer.append_shots(SHOTS[1:2])
    wait_until(lambda: all(cluster.node(node)["state"] == "failing" for node in range(count)))
    with pytest.raises(TimeoutError):
        producer.flush(2)
    producer.append_shots(SHOTS[2:])
    with pytest.raises(TimeoutError):
        consumer.read(2)

    for mark in marks:
        mark.unlink()
    producer.close(TIMEOUT)
    parts = iter(lambda: consumer.read(TIMEOUT), None)
    found = [part.observables for part in parts if part.completes_shot]
    assert np.array_equal(found, sg.Decoder.from_stim_circuit(CIRCUIT).decode_batch(SHOTS[1:]))
    wait_until(lambda: all_serve(cluster))
