"""Of errors with the same detectors, an edge has the observables of the one that is likelier just then."""

import uuid
from pathlib import Path

import numpy as np
import pytest
import stim

from devices.test_soft_circuits import with_readout
from seamgrid import Cluster, Decoder, Error, Program
from soft_readout import noisy_memory

BASES = {
    "distance 2": noisy_memory(2, 0.001, 0, 4),
    "colour code": stim.Circuit.generated(
        "color_code:memory_xyz", distance=3, rounds=4, after_clifford_depolarization=0.001
    ),
}


@pytest.mark.parametrize(("code", "mean"), [("distance 2", 0.02), ("distance 2", 0), ("colour code", 0.02)])
def test_soft_input_is_as_accurate_as_a_decoder_of_its_probabilities(code: str, mean: float) -> None:
    base, draw = BASES[code], np.random.default_rng(1)
    own = np.full((4000, base.num_measurements), mean)
    decoder = Decoder(with_readout(base, own[0]))
    soft = built = hard = 0
    for seed in range(16):
        chances = np.where(draw.random(base.num_measurements) < 0.07, 0.3, 0.001)
        true = with_readout(base, chances)
        events, flips = true.compile_detector_sampler(seed=seed).sample(4000, separate_observables=True)
        soft += (
            decoder.decode_batch(events, measurement_flip_probabilities=0 * own + chances) != flips
        ).sum()
        built += (Decoder(true).decode_batch(events) != flips).sum()
        usual = decoder.decode_batch(events)
        hard += (usual != flips).sum()
        assert np.array_equal(decoder.decode_batch(events, measurement_flip_probabilities=own), usual)
    assert 100 < soft < min(1.1 * built, hard), (soft, built, hard)


def test_a_soft_device_that_is_reopened_corrects_any_erased_result(cluster_file: Path) -> None:
    circuit, client, name = noisy_memory(2, 0.001, 0.02, 40), Cluster(cluster_file), uuid.uuid4().hex
    erased = np.eye(circuit.num_measurements, dtype=bool)
    bits = (circuit.without_noise().compile_sampler(seed=1).sample(len(erased)) ^ erased).ravel()
    for end in [*range(999, bits.size, 2999), bits.size]:
        with client.open_device(name, circuit, soft_readout=True) as device:
            piece = slice(device.position.shot * len(erased) + device.position.measurement, end)
            device.append_measurements(
                bits[piece], flip_probabilities=np.where(erased, 0.5, 1e-6).ravel()[piece]
            )
    device = client.open_device(name, circuit, soft_readout=True)
    device.close()
    assert [update.observables[0] for update in device if update.completes_shot] == [False] * len(erased)


def cycle(first: float, second: float) -> stim.Circuit:
    return stim.Circuit(
        f"X_ERROR({first}) 0 \n X_ERROR({second}) 1 \n MZZ(0.001) 0 1 \n DETECTOR rec[-1] rec[-2]"
    )


def two_bits() -> Program:
    usual = cycle(0.02, 0.001)
    end = usual + stim.Circuit("M 1 \n OBSERVABLE_INCLUDE(0) rec[-1]")
    blocks = {"start": stim.Circuit("MPAD 0") + usual, "idle": usual * 8, "end": end}
    return Program(blocks, after={"start": ["idle"], "idle": ["idle", "end"]})


def test_a_programs_rounds_keep_the_choices_of_their_own_noise(cluster_file: Path) -> None:
    client, name, first = Cluster(cluster_file), uuid.uuid4().hex, two_bits()
    programs = first, first.with_noise({"idle": cycle(0.001, 0.02) * 8})
    with client.open_program(name, first) as run:
        for qubit in 0, 1, 1, 0:
            run.set_noise(programs[qubit])
            run.append("start", [0, 0])
            run.append("idle", [0] + [1] * 7)
            run.append("end", [1, qubit])
    run = client.open_program(name, first)
    run.close()
    assert [update.observables[0] for update in run if update.completes_shot] == [False] * 4


def test_new_noise_that_is_a_logical_gate_is_refused() -> None:
    with pytest.raises(Error, match=r"across 0\.5"):
        two_bits().with_noise({"idle": cycle(0.02, 0.001) * 8 + stim.Circuit("E(0.9) X0 X1")})


def test_any_erased_result_is_corrected_though_the_circuit_reads_without_noise() -> None:
    circuit = stim.Circuit.generated(
        "surface_code:rotated_memory_z", distance=2, rounds=4, after_clifford_depolarization=0.001
    )
    erased = np.eye(circuit.num_measurements, dtype=bool)
    bits = circuit.without_noise().compile_sampler(seed=1).sample(len(erased)) ^ erased
    events, flips = circuit.compile_m2d_converter().convert(measurements=bits, separate_observables=True)
    chances = np.where(erased, 0.5, 1e-6)
    assert np.array_equal(
        Decoder(circuit).decode_batch(events, measurement_flip_probabilities=chances), flips
    )
