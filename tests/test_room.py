"""A user's limits hold whichever node is asked, and whenever."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
import stim

import seamgrid as sg
from harness import Cluster
from seamgrid.circuits import modular_memory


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


def test_a_node_without_a_current_catalog_refuses_nothing_for_good(cluster: Cluster) -> None:
    client = sg.Cluster(cluster.file)
    fill_with_models(cluster, client)
    for node in (1, 2):
        cluster.kill(node)
    circuit = modular_memory(distance=9, rounds=9, p_bulk=0.005, p_seam=0.03)
    with ThreadPoolExecutor() as pool:
        opening = pool.submit(client.open_producer, "more", circuit)
        assert not wait([opening], 5).done
        cluster.up()
        with pytest.raises(sg.Error, match="model_mib"):
            opening.result()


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
