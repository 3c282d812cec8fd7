"""Where an ancilla isn't reset, a model's round holds two of the circuit's, so free paths run in it."""

import subprocess
import uuid
from pathlib import Path

import numpy as np
import pymatching
import pytest
import stim

from harness import MakeReleasesCluster
from seamgrid import Cluster, Decoder, Device

DATA, CHECKS, P = range(0, 10, 2), range(1, 9, 2), 0.002


def memory(
    rounds: int, unreset: list[int], flip: float = 0, readout: float = P, drift: float = 0
) -> stim.Circuit:
    """A repetition code. Ancilla 3 has that chance of a flip, and of a wrong result."""
    circuit = stim.Circuit()
    backs = [8 if check in unreset else 4 for check in CHECKS]
    for t in range(rounds):
        circuit.append("DEPOLARIZE1", DATA, P * (1 + drift * t))
        for side in -1, 1:
            pairs = [qubit for check in CHECKS for qubit in (check + side, check)]
            circuit.append("CX", pairs)
            circuit.append("DEPOLARIZE2", pairs, P)
        circuit.append("X_ERROR", [3], flip)
        for check in CHECKS:
            circuit.append("M" if check in unreset else "MR", [check], readout if check == 3 else P)
        for k, back in enumerate(backs):
            circuit.append(
                "DETECTOR", map(stim.target_rec, [k - 4, *[k - 4 - back] * (4 * t >= back)]), (k, t)
            )
    circuit.append("M", DATA, P)
    for k, back in enumerate(backs):
        records = [k - 5, k - 4, *range(k - 5 - back, k - 5, 4)]
        circuit.append("DETECTOR", map(stim.target_rec, records), (k, rounds))
    circuit.append("OBSERVABLE_INCLUDE", [stim.target_rec(-1)], 0)
    return circuit


def test_a_short_shot_whose_noise_drifts_is_as_accurate_as_pymatching() -> None:
    circuit = memory(26, list(CHECKS), flip=0.5, drift=0.1)
    events, flips = circuit.compile_detector_sampler(seed=1).sample(100_000, separate_observables=True)
    theirs = pymatching.Matching.from_stim_circuit(circuit).decode_batch(events)
    assert (Decoder(circuit).decode_batch(events) != flips).sum() <= 1.15 * (theirs != flips).sum()


@pytest.mark.parametrize("on_cluster", [False, True])
def test_so_is_a_leak_beside_an_unreset_ancilla(cluster_file: Path, on_cluster: bool) -> None:
    circuit, true = memory(200, [7]), memory(200, [7], readout=0.5)
    bits = true.compile_sampler(seed=1).sample(2000)
    events, flips = circuit.compile_m2d_converter().convert(measurements=bits, separate_observables=True)
    chances = np.full(bits.shape, P, np.float32)
    chances[:, 1:800:4] = 0.5
    own = Decoder(circuit).decode_batch(events, measurement_flip_probabilities=chances)
    theirs = pymatching.Matching.from_stim_circuit(true).decode_batch(events)
    assert (own != flips).sum() <= 1.3 * (theirs != flips).sum() + 10
    device = (
        Cluster(cluster_file).open_device(uuid.uuid4().hex, circuit, soft_readout=True)
        if on_cluster
        else Device(circuit, soft_readout=True)
    )
    device.append_measurements(bits[:100], flip_probabilities=chances[:100])
    device.close()
    assert np.array_equal([each.prediction for each in device if each.completes_shot], own[:100])


def test_a_stream_of_c689fd7a_keeps_its_edges(releases_cluster: MakeReleasesCluster) -> None:
    nodes = releases_cluster("c689fd7a")
    circuit, name = memory(200, list(CHECKS), flip=0.5), uuid.uuid4().hex
    events = circuit.compile_detector_sampler(seed=1).sample(20)
    script = f"""
import seamgrid, stim
circuit, events = {circuit!r}, {events.tolist()}
seamgrid.Cluster({str(nodes.file)!r}).open_producer({name!r}, circuit).append_shots(events)
decoder = seamgrid.Decoder(circuit)
print(sorted(edge for row in events for edge in decoder.decode_to_edges_array(row).tolist()))
"""
    said = subprocess.check_output([nodes.python], input=script, text=True)
    nodes.upgrade()
    client, decoder = Cluster(nodes.file), Decoder(circuit)
    producer = client.open_producer(name, circuit)
    producer.append_shots(events[producer.position.shot :])
    producer.close(120)
    stored = sorted(edge for each in client.open_consumer(name) for edge in each.edges.tolist())
    assert said == f"{stored}\n"
    assert stored != sorted(edge for row in events for edge in decoder.decode_to_edges_array(row).tolist())
