"""Logical error rates, and the code distance."""

import itertools
import re
from pathlib import Path

import numpy as np
import pytest
import stim

from harness import seamgrid
from seamgrid import Decoder, Model
from seamgrid.circuits import error_model, modular_memory


# Errors in 20,000 shots of an independent union-find decoder, with one pass and with two (journal/models.md).
@pytest.mark.parametrize(("p_bulk", "plain", "correlated"), [(0.001, 1723, 758), (0.003, 3678, 2097)])
def test_the_references_error_rates(tmp_path: Path, p_bulk: float, plain: int, correlated: int) -> None:
    shots = 2000
    circuit = modular_memory(distance=15, rounds=30, p_bulk=p_bulk)
    error_model(circuit).to_file(tmp_path / "dem")
    circuit.compile_detector_sampler(seed=1).sample_write(
        shots, filepath=tmp_path / "b8", format="b8", append_observables=True
    )
    command = ["count_mistakes", "--dem", tmp_path / "dem", "--in", tmp_path / "b8", "--in_format", "b8"]
    command += ["--in_includes_appended_observables", "--reference", "--threads", 4]
    for flags, count in (([], plain), (["--enable_correlations"], correlated)):
        rate = count / 20_000
        deviation = (rate * (1 - rate) * (1 / shots + 1 / 20_000)) ** 0.5
        mistakes = int(seamgrid(*command, *flags).stdout.split("/")[0])
        assert abs(mistakes / shots - rate) < 4 * deviation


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
