"""Soft input acts on what a wrong result really flips, however the circuit is written."""

import re
from collections.abc import Callable

import numpy as np
import pymatching
import pytest
import stim

import seamgrid
from device_circuits import echoed_repetition_code
from devices.test_soft_readout import Record
from seamgrid import Decoder, Device
from seamgrid.circuits import error_model
from soft_readout import noisy_memory

P = 0.03


def soft_edges(circuit: stim.Circuit, events: np.ndarray, chances: np.ndarray) -> list[list[list[int]]]:
    decode = Decoder(circuit).decode_to_edges_array
    return [
        decode(row, measurement_flip_probabilities=q).tolist() for row, q in zip(events, chances, strict=True)
    ]


def check_alike(circuit: stim.Circuit, other: stim.Circuit) -> None:
    assert error_model(circuit).flattened().approx_equals(error_model(other).flattened(), atol=1e-9)
    events = circuit.compile_detector_sampler(seed=1).sample(100)
    chances = 0.5 * np.random.default_rng(1).random((100, circuit.num_measurements)) ** 6
    assert soft_edges(circuit, events, chances) == soft_edges(other, events, chances)


def with_readout(circuit: stim.Circuit, chances: np.ndarray) -> stim.Circuit:
    """Each measurement gets its own argument."""
    result, left = stim.Circuit(), iter(chances)
    for step in circuit.flattened():
        if step.num_measurements:
            for group in step.target_groups():
                targets = stim.target_combined_paulis(group) if step.name == "MPP" else group
                result.append(step.name, targets, next(left))
        else:
            result.append(step)
    return result


def respelled(spelling: Callable[[str], str]) -> stim.Circuit:
    """A surface code with those lines for the flip before each qubit's measurement."""
    text = str(noisy_memory(3, 0.005, P, 8))
    return stim.Circuit(
        re.sub(rf"X_ERROR\({P}\) (.*)", lambda m: "\n".join(map(spelling, m[1].split())), text)
    )


def test_feedback_is_followed() -> None:
    def reset(found: re.Match[str]) -> str:
        return "\n".join(f"M({P}) {qubit} \n CX rec[-1] {qubit}" for qubit in found[1].split())

    circuit = stim.Circuit(re.sub(r"MR (.*)", reset, str(noisy_memory(3, 0.005, 0, 8)))).flattened()
    check_alike(circuit, circuit.with_inlined_feedback())


@pytest.mark.parametrize("bits", range(4, 9))
def test_an_erased_result_in_three_detectors_is_no_logical_error(bits: int) -> None:
    qubits = " ".join(map(str, range(bits)))
    value = [f"rec[{k - bits}]" + f" rec[{-bits}]" * (k == 2) for k in range(bits)]
    lines = [f"X_ERROR(0.01) {qubits}", "CX 0 2", f"M(0.01) {qubits}", f"OBSERVABLE_INCLUDE(0) {value[0]}"]
    circuit = stim.Circuit(
        "\n".join(lines + [f"DETECTOR {value[k]} {value[k + 1]}" for k in range(bits - 1)])
    )
    wrong = np.eye(bits, dtype=bool)
    events, flips = circuit.compile_m2d_converter().convert(measurements=wrong, separate_observables=True)
    chances = np.where(wrong, 0.5, 1e-4)
    assert np.array_equal(
        Decoder(circuit).decode_batch(events, measurement_flip_probabilities=chances), flips
    )


@pytest.mark.parametrize(
    "spelling",
    [
        f"PAULI_CHANNEL_1({P}, 0, 0) {{0}}",
        "PAULI_CHANNEL_1(0.01, 0.02, 0) {0}",
        f"PAULI_CHANNEL_2({P}{', 0' * 14}) 0 {{0}}",
        f"E({P}) Y{{0}}",
        f"X_ERROR({P}) {{0}} \n X_ERROR(0) {{0}} \n Z_ERROR(0.2) {{0}}",
    ],
)
def test_a_flip_is_replaced_however_it_is_written(spelling: str) -> None:
    check_alike(noisy_memory(3, 0.005, P, 8), respelled(spelling.format))


def test_a_flip_is_replaced_whatever_idle_gates_follow_its_measurement() -> None:
    circuit = noisy_memory(3, 0.005, P, 2)
    check_alike(circuit, circuit + stim.Circuit("H 1 3 5 8 10 12 15 17 19"))


def test_a_result_without_an_edge_takes_no_chance() -> None:
    """Its detectors are two rounds apart, and no error has both."""
    circuit = echoed_repetition_code(30)
    events = circuit.compile_detector_sampler(seed=1).sample(100)
    own = np.zeros((100, circuit.num_measurements))
    own[:, -5:] = P
    hard = Decoder(circuit).decode_to_edges_array
    assert soft_edges(circuit, events, own) == [hard(row).tolist() for row in events]
    for erased in 0.5 * np.eye(circuit.num_measurements)[:50]:
        with pytest.raises(seamgrid.Error, match="no edge"):
            soft_edges(circuit, events[:1], own[:1] + erased)


@pytest.mark.parametrize(
    ("circuit", "dem", "cause"),
    [
        (respelled("X_ERROR(0.03) {0} \n X_ERROR(0.001) {0}".format), None, r"two flips.*M\(p\)"),
        (noisy_memory(3, 0.001, P), error_model(noisy_memory(3, 0.001, 0.001)), "less noise"),
        (noisy_memory(3, 0.001, 0.6), None, "likelier wrong"),
    ],
    ids=["two flips", "other noise", "inverted"],
)
def test_what_cant_be_soft_is_refused(
    circuit: stim.Circuit, dem: stim.DetectorErrorModel | None, cause: str
) -> None:
    with pytest.raises(seamgrid.Error, match=cause):
        Device(circuit, dem=dem, soft_readout=True)
    if dem is None:
        with pytest.raises(seamgrid.Error, match=cause):
            soft_edges(
                circuit, np.zeros((1, circuit.num_detectors), bool), np.zeros((1, circuit.num_measurements))
            )


def twin_codes(bits: int, rounds: int) -> stim.Circuit:
    """Two repetition codes. The second's checks are read with the first's, whose results are in both."""
    count, qubits = 2 * (bits - 1), " ".join(map(str, range(2 * bits)))
    products = " ".join(f"Z{k}*Z{k + 1} Z{k}*Z{k + 1}*Z{bits + k}*Z{bits + k + 1}" for k in range(bits - 1))
    checks = ""
    for k in range(0, count, 2):
        first, both = (f"rec[{at - count}] rec[{at - 2 * count}]" for at in (k, k + 1))
        checks += f"DETECTOR({k}, 0, 0) {first} \n DETECTOR({k}, 1, 0) {first} {both} \n"
    cycle = f"X_ERROR(0.03) {qubits} \n MPP({{}}) {products} \n {checks} SHIFT_COORDS(0, 0, 1) \n"
    end = f"M 0 {bits} \n OBSERVABLE_INCLUDE(0) rec[-1] \n OBSERVABLE_INCLUDE(1) rec[-2]"
    return stim.Circuit(
        f"MPAD {'0 ' * count} \n REPEAT {rounds} {{ \n {cycle.format(P)} }} \n {cycle.format(0)} {end}"
    )


def test_the_pieces_of_a_sure_result_offer_each_other_nothing() -> None:
    circuit, draw = twin_codes(5, 12), np.random.default_rng(1)
    soft = built = theirs = 0
    for _ in range(4):
        chances = np.where(draw.random(circuit.num_measurements) < 0.1, 0.3, 1e-4)
        chances[:8] = chances[-10:] = 0
        true = with_readout(circuit, chances)
        events, flips = true.compile_detector_sampler(seed=1).sample(5000, separate_observables=True)
        given = np.tile(chances, (len(events), 1))
        soft += (Decoder(circuit).decode_batch(events, measurement_flip_probabilities=given) != flips).sum()
        built += (Decoder(true).decode_batch(events) != flips).sum()
        matching = pymatching.Matching.from_detector_error_model(error_model(true), enable_correlations=True)
        theirs += (matching.decode_batch(events, enable_correlations=True) != flips).sum()
    assert built > 100
    assert soft <= min(1.1 * built, 1.25 * theirs), (soft, built, theirs)


@pytest.mark.parametrize("endless", [False, True])
def test_a_device_shifts_offers_and_widens_windows_as_decode_batch_does(endless: bool) -> None:
    record = Record(twin_codes(3, 2500), 2)
    record.chances[:, -6:] = 0  # These results have no noise.
    device = Device(
        twin_codes(3, 40 if endless else 2500),
        soft_readout=True,
        rounds_per_shot=seamgrid.ENDLESS if endless else None,
    )
    for shot in range(2):
        record.send(device, shot, record.bits.shape[1])
        device.end_shot()
    device.close()
    record.check(list(device))


def test_default_windows_outlast_leaks() -> None:
    rounds, shots, checks = 1500, 600, 8
    noise = {"before_round_data_depolarization": 0.01, "before_measure_flip_probability": 0.003}
    circuit = stim.Circuit.generated("repetition_code:memory", distance=checks + 1, rounds=rounds, **noise)
    draw, chances = np.random.default_rng(1), np.full((shots, circuit.num_measurements), 0.003)
    leaks = np.repeat(draw.random((shots, rounds // 50, checks)) < 0.05, 50, axis=1)
    chances[:, : rounds * checks][leaks.reshape(shots, -1)] = 0.5
    bits = circuit.compile_sampler(seed=1).sample(shots) ^ (
        (chances == 0.5) & (draw.random(chances.shape) < 0.5)
    )
    events, flips = circuit.compile_m2d_converter().convert(measurements=bits, separate_observables=True)

    def by_device(**windows: int) -> np.ndarray:
        device = Device(circuit, soft_readout=True, **windows)
        device.append_measurements(bits, flip_probabilities=chances)
        device.close()
        return np.array([update.prediction for update in device if update.completes_shot])

    whole, usual = (by_device(core=0) != flips).sum(), by_device()
    assert np.array_equal(
        usual, Decoder(circuit).decode_batch(events, measurement_flip_probabilities=chances)
    )
    assert (usual != flips).sum() <= 1.05 * whole + 2
    assert (by_device(core=10) != flips).sum() <= 1.05 * whole + 2
    with pytest.warns(UserWarning, match="leaked"):
        assert (by_device(buffer=10) != flips).sum() > 1.5 * whole + 2
