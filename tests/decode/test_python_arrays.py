"""Arrays that look right are taken as they are meant, or refused."""

import pickle
import subprocess
import uuid
from pathlib import Path

import numpy as np
import pytest
import stim

import seamgrid as sg
from device_circuits import echoed_repetition_code, surface_code
from devices.test_soft_readout import unreset_repetition_code
from harness import MakeReleasesCluster

CHECKS = np.eye(24, 25, dtype=np.uint8) + np.eye(24, 25, 1, dtype=np.uint8)
ERRORS = np.random.default_rng(1).random((500, 25)) < 0.05
SYNDROMES = ERRORS @ CHECKS.T % 2
PADDED = np.pad(SYNDROMES, ((0, 0), (0, 1)))


def predictions_of(client: sg.Cluster, name: str) -> list[np.ndarray]:
    return [each.observables for each in client.open_consumer(name) if each.completes_shot]


@pytest.mark.parametrize("weights", [1, [4] + [1] * 24])
def test_a_check_matrixs_model_streams_its_syndromes(cluster_file: Path, weights: object) -> None:
    client, name = sg.Cluster(cluster_file), uuid.uuid4().hex
    model = pickle.loads(pickle.dumps(sg.Decoder(CHECKS, weights).model.with_window(core=0)))
    producer = client.open_producer(name, model)
    producer.append(SYNDROMES[:399])
    producer.append(SYNDROMES[399])
    assert producer.position.shot == 400
    for piece in SYNDROMES.ravel(), SYNDROMES.reshape(-1, 12):
        with pytest.raises(sg.Error, match="use_virtual_boundary_node"):
            producer.append(piece)
    producer.append_shots(SYNDROMES[400:450])
    producer.append(PADDED[450:480])
    producer.append_shots(np.packbits(PADDED[480:], axis=1, bitorder="little"), bit_packed=True)
    producer.close()
    assert np.array_equal(predictions_of(client, name), ERRORS)


def test_a_stream_of_c689fd7a_resumes_though_its_matrix_has_parallel_columns(
    releases_cluster: MakeReleasesCluster,
) -> None:
    nodes, name, checks = releases_cluster("c689fd7a"), uuid.uuid4().hex, np.hstack([CHECKS, CHECKS[:, :1]])
    script = f"""
import seamgrid as sg
model = sg.Decoder({checks.tolist()}).model
sg.Cluster({str(nodes.file)!r}).open_producer({name!r}, model).append_shots({PADDED[:10].tolist()})
"""
    subprocess.run([nodes.python, "-c", script], check=True)
    nodes.upgrade()
    client = sg.Cluster(nodes.file)
    producer = client.open_producer(name, sg.Decoder(checks).model)
    producer.append(SYNDROMES[10:100])
    producer.append_shots(np.packbits(SYNDROMES[100:], axis=1, bitorder="little"), bit_packed=True)
    producer.close()
    assert np.array_equal(predictions_of(client, name), np.pad(ERRORS, ((0, 0), (0, 1))))


@pytest.mark.parametrize("true", [2, 255])
def test_append_measurements_takes_any_true_for_one(cluster_file: Path, true: int) -> None:
    circuit, client, name = echoed_repetition_code(10), sg.Cluster(cluster_file), uuid.uuid4().hex
    record = circuit.compile_sampler(seed=1).sample(100)
    sweep_bits = np.random.default_rng(1).random((100, 3)) < 0.5
    events, flips = circuit.compile_m2d_converter().convert(
        measurements=record, sweep_bits=sweep_bits, separate_observables=True
    )
    odd_record, odd_sweep_bits = ((each * np.uint8(true)).view(bool) for each in (record, sweep_bits))
    producer = client.open_producer(name, circuit)
    assert np.array_equal(producer.append_measurements(odd_record, sweep_bits=odd_sweep_bits), flips)
    with pytest.raises(sg.Error):
        producer.append_measurements(record.astype(int))
    producer.close()
    assert np.array_equal(predictions_of(client, name), sg.Decoder(circuit).decode_batch(events))


@pytest.mark.parametrize("shots", [2, 10, 39, 100])
def test_transposed_events_are_refused(cluster_file: Path, shots: int) -> None:
    circuit = surface_code(3, 5)
    producer = sg.Cluster(cluster_file).open_producer(uuid.uuid4().hex, circuit)
    with pytest.raises(sg.Error, match="Transpose it"):
        producer.append(circuit.compile_detector_sampler(seed=1).sample(shots).T)
    producer.append(np.zeros((40, 8), bool))  # Rows of rounds.
    assert (producer.position.shot, producer.next_detector) == (8, 0)


def test_transposed_sweep_bits_are_refused() -> None:
    circuit = echoed_repetition_code(10)
    device = sg.Device(circuit)
    with pytest.raises(sg.Error, match="a row has 5 sweep bits, but the circuit has 3"):
        device.append_measurements(circuit.compile_sampler().sample(5), sweep_bits=np.zeros((3, 5), bool))
    assert device.position == (0, 0)


def test_a_length_that_could_count_passes_or_rounds_is_refused(cluster_file: Path) -> None:
    circuit, client = unreset_repetition_code(30), sg.Cluster(cluster_file)
    with pytest.raises(sg.Error, match="holds 2 passes"):
        sg.Device(circuit, rounds_per_shot=30)
    with pytest.raises(sg.Error, match="holds 2 passes"):
        sg.Device(circuit, dem=sg.Model.from_stim_circuit(circuit), rounds_per_shot=30)
    with pytest.raises(sg.Error, match="holds 2 passes"):
        client.open_producer(uuid.uuid4().hex, circuit, rounds_per_shot=100)
    longer = unreset_repetition_code(100)
    device = sg.Device(circuit, rounds_per_shot=sg.Model.from_stim_circuit(longer).rounds)
    device.append_measurements(longer.compile_sampler(seed=1).sample(3))
    assert device.position == (3, 0)


def test_an_endless_stream_of_a_matrix_resumes_though_none_may_begin(cluster_file: Path) -> None:
    checks = np.eye(5, 6, dtype=int) + np.eye(5, 6, 1, dtype=int)
    model = sg.Decoder.from_check_matrix(checks, repetitions=200).model
    client, name = sg.Cluster(cluster_file), uuid.uuid4().hex
    with pytest.raises(sg.Error, match="one length"):
        client.open_producer(name, model, rounds_per_shot=sg.ENDLESS)
    for each in sg.Model(model._compiled), model:  # The first is as earlier releases had it.
        with client.open_producer(name, each, rounds_per_shot=sg.ENDLESS) as producer:
            resumed = producer.position.round
            producer.append(np.zeros((300, 5), bool))
            producer.flush()
    assert resumed > 0


@pytest.mark.parametrize("options", [{}, {"weights": [4] + [1] * 24}, {"repetitions": 30}])
def test_a_consumers_model_takes_a_matrixs_syndromes(cluster_file: Path, options: dict) -> None:
    client, name, decoder = sg.Cluster(cluster_file), uuid.uuid4().hex, sg.Decoder(CHECKS, **options)
    shots = np.tile(SYNDROMES, options.get("repetitions", 1))
    client.open_producer(name, decoder.model)
    producer = client.open_producer(name, client.open_consumer(name).model)
    with pytest.raises(sg.Error, match="each whole shot"):
        producer.append(shots.ravel())
    producer.append(shots)
    producer.close()
    assert np.array_equal(predictions_of(client, name), decoder.decode_batch(shots))


def test_a_consumers_model_takes_any_piece_of_a_circuit_with_perfect_readout(cluster_file: Path) -> None:
    circuit = stim.Circuit.generated(
        "repetition_code:memory", distance=3, rounds=10, before_round_data_depolarization=0.1
    )
    client, name = sg.Cluster(cluster_file), uuid.uuid4().hex
    client.open_producer(name, circuit)
    producer = client.open_producer(name, client.open_consumer(name).model)
    for size in 20, 2:
        producer.append(np.zeros(size, bool))
    assert (producer.position.shot, producer.next_detector) == (1, 0)


def test_a_stream_of_ratios_takes_no_other_weights(cluster_file: Path) -> None:
    client, name = sg.Cluster(cluster_file), uuid.uuid4().hex
    client.open_producer(name, sg.Decoder(CHECKS, [9] + [1] * 24).model)
    with pytest.raises(sg.Error, match="model"):
        client.open_producer(name, sg.Decoder(np.hstack([CHECKS, CHECKS[:, :1]]), [1] * 24 + [9, 9]).model)


def test_ragged_rows_are_bad_input() -> None:
    with pytest.raises(sg.Error, match="no array"):
        sg.Decoder(CHECKS).decode_batch([[0], [0, 1]])
