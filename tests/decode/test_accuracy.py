"""Logical error rates, and the code distance."""

import itertools
import random
import re
from functools import partial

import numpy as np
import pymatching
import pytest
import stim

from seamgrid import Decoder, Model
from seamgrid._core import RULES
from seamgrid.circuits import error_model, modular_memory
from variants import (
    basis_at,
    memory,
    renumbered,
    single_faults,
    with_erasure,
    with_link,
    with_shortcuts,
    with_xzzx_bias,
)


def mistakes(
    decoder: Decoder | pymatching.Matching, events: np.ndarray, flips: np.ndarray, **options: bool
) -> int:
    return int((decoder.decode_batch(events, **options) != flips).any(axis=1).sum())


@pytest.mark.parametrize(
    "circuit",
    [
        modular_memory(distance=7, rounds=14, p_bulk=0.003),
        memory(7, 0.008, task="rotated_memory_x"),
        with_xzzx_bias(memory(5, 0.015), 100),
        with_erasure(memory(5, 0.002), 0.03),
        with_erasure(memory(5, 0.006), 0.003),
    ],
    ids=["built-in", "Stim's", "biased", "erasure", "some erasure"],
)
def test_errors_beside_pymatchings(circuit: stim.Circuit, request: pytest.FixtureRequest) -> None:
    dem = error_model(circuit)
    shots = circuit.compile_detector_sampler(seed=1).sample(10_000, separate_observables=True)
    matching = pymatching.Matching.from_detector_error_model(dem, enable_correlations=True)
    default, correlated = (mistakes(matching, *shots, enable_correlations=flag) for flag in (False, True))
    ours = {rule: mistakes(Decoder.from_detector_error_model(dem, rule=rule), *shots) for rule in RULES}
    assert correlated > 200
    assert ours["plain"] < 1.35 * default
    assert ours["correlated"] < min(default, 1.15 * correlated)
    assert ours["accurate"] < 1.08 * correlated
    assert ours["matching"] < 1.05 * correlated
    assert ours["ensemble"] < min(0.9 * correlated, ours["accurate"])
    if request.node.callspec.id == "biased":
        reason = "journal/bugs/decoding/bug-ensemble_gains_a_tenth_under_biased_noise.md"
        request.applymarker(pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True))
    if request.node.callspec.id == "erasure":  # Heralds explain most errors, which leaves the trials little.
        assert max(ours["correlated"], ours["accurate"], ours["ensemble"]) < 0.75 * correlated
    else:
        assert ours["ensemble"] < 0.9 * min(correlated, ours["accurate"])


@pytest.mark.parametrize("rule", RULES)
@pytest.mark.parametrize("task", ["rotated_memory_z", "unrotated_memory_x", "repetition_code:memory"])
def test_distance_3_corrects_every_fault(task: str, rule: str) -> None:
    dem = error_model(memory(3, 0.001, task=task))
    faults, _ = single_faults(dem)
    decoder = Decoder.from_detector_error_model(dem, rule=rule)
    assert mistakes(decoder, faults[:, :-1], faults[:, -1:], bit_packed_shots=True) == 0


def test_pairs_of_faults_at_distance_5() -> None:
    """Correlations can make three faults likelier than two, so only `plain` corrects every pair."""
    dem = error_model(memory(5, 0.001, rounds=3))
    faults, _ = single_faults(dem)
    rows = np.concatenate([faults[:index] ^ fault for index, fault in enumerate(faults)])
    count = partial(
        mistakes, events=np.ascontiguousarray(rows[:, :-1]), flips=rows[:, -1:], bit_packed_shots=True
    )
    matching = pymatching.Matching.from_detector_error_model(dem, enable_correlations=True)
    plain, *guided = (count(Decoder.from_detector_error_model(dem, rule=rule)) for rule in RULES)
    assert plain == 0
    assert max(guided) < count(matching, enable_correlations=True) / 2


@pytest.mark.parametrize("rule", RULES)
@pytest.mark.parametrize("p", [1e-15, 1e-300])
def test_errors_that_never_happen_change_no_answer(p: float, rule: str) -> None:
    dem = error_model(memory(7, 0.008))
    events = dem.compile_sampler(seed=1).sample(3000)[0]
    usual, among = (
        Decoder.from_detector_error_model(each, rule=rule) for each in (dem, with_shortcuts(dem, p))
    )
    assert np.array_equal(among.decode_batch(events), usual.decode_batch(events))


@pytest.mark.parametrize("readout", [0, 0.03])
@pytest.mark.parametrize("change", ["grouped", "linked"])
def test_correlations_are_used_however_the_bases_lie(change: str, readout: float) -> None:
    dem = error_model(memory(5, 0.001 if readout else 0.008, rounds=10, readout=readout))
    events, flips, _ = dem.compile_sampler(seed=1).sample(100_000 if readout else 10_000)
    changed, former = (
        renumbered(dem, basis_at) if change == "grouped" else (with_link(dem, 1e-7), slice(None))
    )
    usual, plain = (
        mistakes(Decoder.from_detector_error_model(dem, rule=rule), events, flips)
        for rule in ("correlated", "plain")
    )
    assert (
        mistakes(Decoder.from_detector_error_model(changed), events[:, former], flips)
        < (2 * usual + plain) / 3
        < plain
    )


def test_numbering_within_a_round_changes_no_edge() -> None:
    dem = error_model(memory(5, 0.01, rounds=8))
    shuffled, former = renumbered(dem, lambda x, y, t: t + random.Random(f"{x} {y} {t}").random())
    usual, other = map(Decoder.from_detector_error_model, (dem, shuffled))
    for shot in dem.compile_sampler(seed=1).sample(100)[0]:
        edges = other.decode_to_edges_array(shot[former])
        assert edges.tolist() == sorted(edges.tolist())
        assert set(map(frozenset, np.append(former, -1)[edges])) == set(
            map(frozenset, usual.decode_to_edges_array(shot))
        )


@pytest.mark.parametrize("are_heralds_first", [False, True])
def test_erasures_of_fewer_qubits_than_the_distance_are_corrected(are_heralds_first: bool) -> None:
    dem = error_model(with_erasure(memory(5, 0, rounds=8, task="repetition_code:memory"), 0.02))
    is_herald = np.array([at[1] == -1 for at in dem.get_detector_coordinates().values()])
    events, flips, _ = dem.compile_sampler(seed=1).sample(20_000)
    few = events[:, is_herald].sum(axis=1) < 5
    dem, former = renumbered(dem, lambda *at: are_heralds_first and at[1] != -1)
    assert mistakes(Decoder.from_detector_error_model(dem), events[few][:, former], flips[few]) == 0


def edges_of(dem: stim.DetectorErrorModel) -> dict[tuple[int, ...], bool]:
    """The detectors of each edge, and whether it flips the observable."""
    return {
        tuple(target.val for target in piece if target.is_relative_detector_id()): piece[
            -1
        ].is_logical_observable_id()
        for error in dem.flattened()
        if error.type == "error"
        for piece in error.target_groups()
    }


@pytest.mark.parametrize(("distance", "buffer"), [(3, None), (5, None), (7, None), (9, None), (9, 1)])
def test_default_windows_keep_the_code_distance(distance: int, buffer: int | None) -> None:
    """Every set of fewer than d/2 edges on a short logical path near a junction must be corrected."""
    circuit = modular_memory(distance=distance, rounds=64 + 3 * distance, p_bulk=0.001, modules=(1, 1))
    # With equal weights, a failure can only be the windows' fault.
    edges = edges_of(error_model(circuit))
    lines = [
        f"error(0.001) {' '.join(f'D{d}' for d in edge)}{' L0' * flips}" for edge, flips in edges.items()
    ]
    model = Model.from_detector_error_model("\n".join(lines)).with_window(buffer=buffer)
    assert 0 < model.core < model.rounds - model.buffer
    first, last = (model.first_detector(model.core + side * (distance // 2 + 2)) for side in (-1, 1))
    touching: dict[int, list[tuple[int, ...]]] = {}
    for edge in edges:
        for detector in edge:
            touching.setdefault(detector, []).append(edge)

    random = np.random.default_rng(distance)
    shots = np.zeros((20_000, (model.num_detectors + 7) // 8), np.uint8)
    flips = np.zeros(len(shots), np.uint8)
    for shot in range(len(shots)):
        at, walk = int(random.integers(first, last)), set()
        for _ in range(distance):
            edge = touching[at][random.integers(len(touching[at]))]
            walk.add(edge)
            at = sum(edge) - at if len(edge) == 2 else at
        for edge in itertools.islice(walk, distance // 2):
            flips[shot] ^= edges[edge]
            for detector in edge:
                shots[shot, detector // 8] ^= 1 << detector % 8
    failures = np.sum(Decoder(model).decode_batch(shots, bit_packed_shots=True)[:, 0] != flips)
    # The last case shows that these faults do find a buffer that is too short.
    assert (failures == 0) == (buffer is None), failures


@pytest.mark.parametrize(
    "code", ["repetition_code:memory", "surface_code:rotated_memory_x", "surface_code:unrotated_memory_z"]
)
@pytest.mark.parametrize("rounds", [1, 2, 5, 9, 30])
def test_stims_circuits_have_their_rounds_and_one_graph(code: str, rounds: int) -> None:
    noise = {"after_clifford_depolarization": 0.01, "before_measure_flip_probability": 0.01}
    circuit = stim.Circuit.generated(code, distance=5, rounds=rounds, **noise)
    bare = stim.Circuit(re.sub(r"DETECTOR\(.*?\)", "DETECTOR", str(circuit.flattened())))
    events = circuit.compile_detector_sampler(seed=1).sample(20)
    decoders = [Decoder.from_stim_circuit(spelling) for spelling in (circuit, circuit.flattened(), bare)]
    assert [decoder.model.rounds for decoder in decoders[:2]] == [rounds] * 2
    # Without coordinates, the first layer of a very short shot may be cut in two.
    assert decoders[2].model.rounds in ([rounds] if rounds > 2 else [rounds, rounds + 1])
    for shot in events:
        looped, unrolled = (d.decode_to_edges_array(shot, enable_correlations=True) for d in decoders[:2])
        assert np.array_equal(looped, unrolled)
