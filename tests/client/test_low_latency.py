"""Streams of low latency get the answers that others get, by another way."""

import gc
from pathlib import Path

import numpy as np

import seamgrid as sg
from harness import Cluster
from jobs import Job, counts
from seamgrid.circuits import modular_memory
from sweeping import SMALL, Sweep


def client_loops() -> int:
    return [name.read_text() for name in Path("/proc/self/task").glob("*/comm")].count("seamgrid-client\n")


def test_any_client_gives_such_a_stream_a_loop_of_its_own(cluster_file: Path) -> None:
    circuit = modular_memory(distance=3, rounds=5, p_bulk=0.01, p_seam=0.05)
    events = circuit.compile_detector_sampler(seed=1).sample(50)
    writer, reader = sg.Cluster(cluster_file), sg.Cluster(cluster_file)
    edges = []
    for low_latency in False, True:
        writer.open_producer("prompt", circuit, low_latency=low_latency).append_shots(events)
        writer.open_producer("prompt", circuit).close(120)
        gc.collect()  # Of other tests' clients.
        before = client_loops()
        consumer = reader.open_consumer("prompt")
        assert client_loops() == before + low_latency
        edges.append(np.concatenate([correction.edges for correction in consumer]))
        writer.delete_stream("prompt")
    assert len(edges[0]) > 0
    assert np.array_equal(*edges)


def test_sweeps_and_jobs_count_the_same_with_it(cluster: Cluster, tmp_path: Path) -> None:
    def workload(name: str, low_latency: bool) -> Sweep:
        entry = {**SMALL, "count": 2, "rate": 5000, "max_shots": 1000, "low_latency": low_latency}
        return Sweep(tmp_path / name, entry, seed=7)

    expected = counts(workload("usual", False).run(cluster))
    assert counts(workload("sweep", True).run(cluster)) == expected
    assert counts(Job(cluster, workload("job", True)).finish()) == expected
