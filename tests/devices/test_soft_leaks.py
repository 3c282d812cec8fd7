"""A check that stays leaked is a free path in time."""

import json
import subprocess
import uuid
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pymatching
import pytest
import stim

import harness
from devices.test_soft_circuits import with_readout
from harness import MakeReleasesCluster
from seamgrid import Cluster, Decoder, Device, Error
from soft_readout import noisy_memory


@pytest.mark.parametrize(("rounds", "leak"), [(60, 50), (210, 200)])
def test_a_leak_makes_no_more_errors_than_in_pymatching(rounds: int, leak: int) -> None:
    base = noisy_memory(5, 0.003, 0, rounds)
    chances = np.full(base.num_measurements, 0.01)
    decoder = Decoder(with_readout(base, chances), rule="plain")
    for check in 9, 10, 13, 14:
        chances[96 + check : 96 + 24 * leak : 24] = 0.5
    true = with_readout(base, chances)
    events, flips = true.compile_detector_sampler(seed=1).sample(2000, separate_observables=True)
    own = decoder.decode_batch(events, measurement_flip_probabilities=np.tile(chances, (2000, 1)))
    theirs = pymatching.Matching(true.detector_error_model(decompose_errors=True)).decode_batch(events)
    assert (theirs != flips).sum() > 50
    assert (own != flips).sum() < 1.1 * (theirs != flips).sum()


@pytest.mark.parametrize("on_cluster", [False, True])
def test_a_shots_edges_depend_on_its_own_leaks_alone(cluster_file: Path, on_cluster: bool) -> None:
    circuit, draw = noisy_memory(3, 0.02, 0.03, 24), np.random.default_rng(1)
    chances = np.full((300, circuit.num_measurements), 0.02, np.float32)
    for row in chances:
        row[draw.integers(8 * 18) : 8 * 24 : 8][: draw.integers(6, 10)] = 0.5
    bits = circuit.compile_sampler(seed=1).sample(300) ^ (draw.random(chances.shape) < chances)
    events = circuit.compile_m2d_converter().convert(measurements=bits, append_observables=False)
    device = (
        Cluster(cluster_file).open_device(uuid.uuid4().hex, circuit, soft_readout=True)
        if on_cluster
        else Device(circuit, soft_readout=True)
    )
    device.append_measurements(bits, flip_probabilities=chances)
    device.close()
    decoder = Decoder(circuit)
    predictions = decoder.decode_batch(events, measurement_flip_probabilities=chances)
    for update, row, own, prediction in zip(device, events, chances, predictions, strict=True):
        assert np.array_equal(
            update.edges, decoder.decode_to_edges_array(row, measurement_flip_probabilities=own)
        )
        assert np.array_equal(update.prediction, prediction)


def test_a_soft_stream_resumes_only_at_a_length_that_its_windows_hold(cluster_file: Path) -> None:
    circuit = stim.Circuit.generated(
        "repetition_code:memory",
        distance=3,
        rounds=20,
        before_round_data_depolarization=0.01,
        before_measure_flip_probability=0.01,
    )
    client, name = Cluster(cluster_file), uuid.uuid4().hex
    for shot, rounds in enumerate([3000, 20, 2000]):
        with client.open_device(name, circuit, soft_readout=True, rounds_per_shot=rounds) as device:
            size = 2 * rounds + 3
            device.append_measurements(np.zeros(size, bool), flip_probabilities=np.full(size, 0.1))
            assert device.position == (shot + 1, 0)
    with pytest.raises(Error, match="another model"):
        client.open_device(name, circuit, soft_readout=True, rounds_per_shot=9000)


def test_long_soft_shots_are_finished_past_their_reserve(
    make_cluster: Callable[..., harness.Cluster],
) -> None:
    nodes, circuit, rounds = make_cluster(1, "--units", 1), noisy_memory(7, 0.001, 0.003, 20), 15_000
    nodes.run("user", "limit", "default", "--unread_mib", 6)
    client, draw = Cluster(nodes.file), np.random.default_rng(1)
    devices = [
        client.open_device(f"q{n}", circuit, soft_readout=True, rounds_per_shot=rounds) for n in range(5)
    ]
    for size in [48 * 100] * (rounds // 100) + [49]:
        for device in devices:
            device.append_measurements(np.zeros(size, bool), flip_probabilities=draw.random(size) / 10)
            device.flush(120)
    assert all(device.read(120).completes_shot for device in devices)


def test_a_dead_ancilla_costs_no_distance() -> None:
    code = stim.Circuit.generated(
        "repetition_code:memory",
        distance=7,
        rounds=100,
        after_clifford_depolarization=0.004,
        before_measure_flip_probability=0.002,
    )
    circuit = stim.Circuit(str(code).replace("MR ", "X_ERROR(0.5) 5 \n MR "))
    events, flips = circuit.compile_detector_sampler(seed=1).sample(30_000, separate_observables=True)
    own, theirs = (
        (decoder.decode_batch(events) != flips).sum()
        for decoder in (Decoder(circuit), pymatching.Matching.from_stim_circuit(circuit))
    )
    assert own <= 1.3 * theirs + 5


def test_a_dead_checks_stream_of_c689fd7a_keeps_its_edges(releases_cluster: MakeReleasesCluster) -> None:
    nodes = releases_cluster("c689fd7a")
    circuit = stim.Circuit(str(noisy_memory(3, 0.01, 0.01, 200)).replace("MR", "X_ERROR(0.5) 9 \n MR"))
    events, old, new = circuit.compile_detector_sampler(seed=1).sample(1), uuid.uuid4().hex, uuid.uuid4().hex
    script = f"""
import seamgrid, stim
circuit, events = {circuit!r}, {events.tolist()}
seamgrid.Cluster({str(nodes.file)!r}).open_producer({old!r}, circuit).append_shots(events)
print(seamgrid.Decoder(circuit).decode_to_edges_array(events[0]).tolist())
"""
    said = subprocess.check_output([nodes.python, "-c", script])
    nodes.upgrade()
    wanted = {old: json.loads(said), new: Decoder(circuit).decode_to_edges_array(events[0]).tolist()}
    assert sorted(wanted[old]) != sorted(wanted[new])
    client = Cluster(nodes.file)
    for name, edges in wanted.items():
        producer = client.open_producer(name, circuit)
        producer.append_shots(events[producer.position.shot :])
        producer.close(120)
        assert sorted(edge for each in client.open_consumer(name) for edge in each.edges.tolist()) == sorted(
            edges
        )


def test_a_gap_crosses_a_dead_check_for_nothing() -> None:
    def gap(rounds: int) -> float:
        dead = "".join(f"error(0.5) D{k} D{k + 1}\n" for k in range(rounds))
        decoder = Decoder(stim.DetectorErrorModel(f"error(0.01) D0 L0\n{dead}error(0.01) D{rounds}"))
        return float(decoder.decode_batch(np.zeros((1, rounds + 1), bool), return_gaps=True)[1].item())

    assert gap(20) == gap(40) > 0


def test_a_leak_in_the_other_basis_is_no_evidence_of_errors() -> None:
    base = stim.Circuit.generated(
        "surface_code:rotated_memory_x", distance=3, rounds=30, after_clifford_depolarization=0.002
    )
    chances = np.full(base.num_measurements, 0.002)
    decoder = Decoder(with_readout(base, chances))
    chances[6 : 8 * 29 : 8] = 0.5
    true = with_readout(base, chances)
    events, flips = true.compile_detector_sampler(seed=1).sample(10_000, separate_observables=True)
    own = decoder.decode_batch(events, measurement_flip_probabilities=np.tile(chances, (10_000, 1)))
    theirs = pymatching.Matching.from_stim_circuit(true).decode_batch(events)
    assert (own != flips).sum() < (theirs != flips).sum()
