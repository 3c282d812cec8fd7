"""The real program, on a disk that loses whatever wasn't synced."""

import os
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

import seamgrid as sg
from harness import PROGRAM, TESTS, Cluster
from seamgrid.circuits import modular_memory

TIMEOUT = 120


@contextmanager
def node_on(disk: str, cluster: Cluster, data: Path, tmp_path: Path) -> Iterator[subprocess.Popen[bytes]]:
    """Runs node 0 with a library of this folder preloaded, and kills it in the end."""
    library = tmp_path / f"{disk}.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, TESTS / f"{disk}.c"], check=True)
    command = [PROGRAM, "node", "--cluster", cluster.file, "--id", "0", "--dir", data, "--units", "1"]
    with subprocess.Popen(command, cwd=data, env={**os.environ, "LD_PRELOAD": str(library)}) as node:
        try:
            yield node
        finally:
            node.kill()


def predictions_in(client: sg.Cluster) -> list[list[bool]]:
    consumer = client.open_consumer("stream")
    corrections = iter(lambda: consumer.read(TIMEOUT), None)
    return [part.observables.tolist() for part in corrections if part.completes_shot]


def test_rounds_are_acknowledged_only_once_synced(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(1)
    data = Path(cluster.node(0)["data_dir"])
    cluster.down()
    circuit = modular_memory(distance=3, rounds=10, p_bulk=0.003, p_seam=0.03)
    shots = circuit.compile_detector_sampler(seed=1).sample(3)

    with node_on("volatile_disk", cluster, data, tmp_path):
        producer = sg.Cluster(cluster.file).open_producer("stream", circuit)
        producer.append_shots(shots[:2])
        producer.flush(TIMEOUT)
        (data / "journal/hold").touch()
        producer.append_shots(shots[2:])
        with pytest.raises(TimeoutError):
            producer.flush(2)
        assert producer.acknowledged == 20
    del producer  # Or it would send the last shot again.

    cluster.up()
    client = sg.Cluster(cluster.file)
    successor = client.open_producer("stream", circuit)
    assert successor.position.stream_round == 20
    successor.close(TIMEOUT)
    assert predictions_in(client) == sg.Decoder.from_stim_circuit(circuit).decode_batch(shots[:2]).tolist()


def test_a_restarted_node_vouches_for_no_write_whose_sync_failed(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(1)
    data = Path(cluster.node(0)["data_dir"])
    cluster.down()
    circuit = modular_memory(distance=7, rounds=10, p_bulk=0.003, p_seam=0.03)
    shots = circuit.compile_detector_sampler(seed=1).sample(400)

    with node_on("failing_sync", cluster, data, tmp_path) as node:
        producer = sg.Cluster(cluster.file).open_producer("stream", circuit)
        producer.append_shots(shots[:2])
        producer.flush(TIMEOUT)
        (data / "fail_sync").touch()
        producer.append_shots(shots[2:-1])
        assert node.wait(TIMEOUT) != 0
    assert (data / "only_cached").exists()
    del producer  # Or it would send those shots again.

    with node_on("failing_sync", cluster, data, tmp_path):
        producer = sg.Cluster(cluster.file).open_producer("stream", circuit)
        saved = [*range(producer.position.shot), -1]
        producer.append_shots(shots[-1:])
        producer.close(TIMEOUT)
    if (note := data / "only_cached").exists():  # The power fails, and takes the cache.
        offset, size, path = note.read_text().split(maxsplit=2)
        with Path(path).open("r+b") as segment:
            os.pwrite(segment.fileno(), bytes(int(size)), int(offset))

    cluster.up()
    expected = sg.Decoder.from_stim_circuit(circuit).decode_batch(shots[saved]).tolist()
    assert predictions_in(sg.Cluster(cluster.file)) == expected
