"""Striped streams from Python, on real nodes."""

import json
import subprocess
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

import seamgrid as sg
from client.test_python_streams import TIMEOUT, edges_of, memory, read_all
from disks.test_catalog_disks import all_serve, put_back, start
from harness import Cluster, release, wait_until


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path / "cluster")
    try:
        yield cluster
    finally:
        cluster.destroy()


def test_an_endless_shot_has_the_edges_of_one_stream_through_a_nodes_death(cluster: Cluster) -> None:
    cluster.up("--tls")
    circuit = memory(3000)
    events = circuit.compile_detector_sampler(seed=1).sample(1)[0]
    decoder = sg.Decoder(sg.Model.from_stim_circuit(circuit).with_window(core=10, buffer=5))
    with sg.Cluster(cluster.file) as client:
        producer = client.open_producer(
            "qpu", memory(9), rounds_per_shot=sg.ENDLESS, core=10, buffer=5, substreams=3
        )
        *pieces, last = np.array_split(events, 41)
        for piece in pieces[:20]:
            producer.append(piece)
        with client.open_consumer("qpu") as consumer:
            corrections = [consumer.read(TIMEOUT) for _ in range(9)]
            consumer.confirm(corrections[-1], b"tally")
        cluster.kill(1)
        for piece in pieces[20:]:
            producer.append(piece)
        producer.end_shot(last)
        producer.close(TIMEOUT)
        consumer = client.open_consumer("qpu")
        assert consumer.saved.state == b"tally"
        corrections += read_all(consumer)
    assert edges_of(corrections, 0) == decoder.decode_to_edges_array(events).tolist()
    assert corrections[-1].completes_shot
    assert np.array_equal(corrections[-1].observables, decoder.decode(events))

    (row,) = json.loads(cluster.run("stream", "list", "--json").stdout)
    assert (row["name"], row["acknowledged"], row["closed"]) == ("qpu", 3000, True)
    assert len({part["replicas"][0] for part in row["substreams"][:3]}) == 3
    assert "deleted: 1" in cluster.run("stream", "delete", "qpu").stdout
    status = cluster.status()
    assert (status["streams"], status["acknowledged"]) == ([], 3000)


def test_whole_shots_are_counted_once_through_new_producers(cluster: Cluster) -> None:
    cluster.up()
    circuit = memory(9)
    events = circuit.compile_detector_sampler(seed=2).sample(3000)
    with sg.Cluster(cluster.file) as client:
        for end, substreams in ((700, 4), (701, None), (3000, 4)):
            with client.open_producer("shots", circuit, substreams=substreams) as producer:
                producer.append_shots(events[producer.position.shot : end])
        producer.close(TIMEOUT)
        with pytest.raises(sg.Error, match=r"another number of substreams \(4, not 1\)"):
            client.open_device("shots", circuit)
        with pytest.raises(sg.Error, match="expected 1 to 64"):
            client.open_producer("other", circuit, substreams=0)
        corrections = read_all(client.open_consumer("shots"))
    predictions = [part.observables for part in corrections if part.completes_shot]
    assert np.array_equal(predictions, sg.Decoder(sg.Model.from_stim_circuit(circuit)).decode_batch(events))


def test_recover_brings_a_striped_stream_back_from_one_disk(cluster: Cluster) -> None:
    cluster.up("--units", 1)
    circuit = memory(9)
    events = circuit.compile_detector_sampler(seed=3).sample(2000)
    with sg.Cluster(cluster.file) as client:
        client.open_producer("qpu", circuit, substreams=3).append_shots(events[:1000])
    wait_until(lambda: all_serve(cluster))
    cluster.down()
    for node in (0, 1):
        put_back(cluster, node, None)
    start(cluster, 0, 1, 2)
    assert "The cluster serves" in cluster.run("recover", "--yes").stdout
    with sg.Cluster(cluster.file) as client:
        producer = client.open_producer("qpu", circuit)
        assert producer.position.shot == 1000
        producer.append_shots(events[1000:])
        producer.close(TIMEOUT)
        corrections = read_all(client.open_consumer("qpu"))
    predictions = [part.observables for part in corrections if part.completes_shot]
    assert np.array_equal(predictions, sg.Decoder(sg.Model.from_stim_circuit(circuit)).decode_batch(events))


OLD_CLIENT = """
import sys, seamgrid
from seamgrid.circuits import modular_memory
client = seamgrid.Cluster(sys.argv[1])
circuit = modular_memory(distance=3, rounds=9, p_bulk=0.003, p_seam=0.03)
for call in (client.open_consumer, client.delete_stream, lambda name: client.open_producer(name, circuit)):
    try:
        call("qpu")
    except seamgrid.Error as error:
        print(error)
"""


def test_the_nodes_and_clients_of_c5f07634_get_a_clear_refusal(cluster: Cluster) -> None:
    old = release("c5f07634")
    subprocess.run([old / "build/seamgrid", "up", "--dir", cluster.directory, "--units", "1"], check=True)
    with sg.Cluster(cluster.file) as client:
        for node in range(3):
            with pytest.raises(sg.Error, match="finish the upgrade first"):
                client.open_producer("qpu", memory(9), substreams=2)
            assert cluster.status()["streams"] == []
            cluster.kill(node)
            cluster.up("--only", node)
        wait_until(lambda: cluster.status()["cluster_version"] == 6)
        client.open_producer("qpu", memory(9), substreams=2)
        command = [old / ".venv/bin/python", "-c", OLD_CLIENT, cluster.file]
        printed = subprocess.run(command, capture_output=True, text=True, check=True).stdout
        assert (
            printed.splitlines() == ['stream "qpu" is striped, which this client can\'t use; upgrade it'] * 3
        )
