"""The edges that a dead check makes parallel add up, in whole shots and in windows."""

from pathlib import Path

import pymatching
import pytest
import stim

from harness import seamgrid
from seamgrid import Decoder
from seamgrid.circuits import error_model
from variants import memory


def killed(circuit: stim.Circuit, qubits: str) -> stim.Circuit:
    return stim.Circuit(str(circuit).replace("MR ", f"X_ERROR(0.5) {qubits}\nMR "))


def end_checks() -> stim.Circuit:
    noise = {"before_round_data_depolarization": 0.05, "before_measure_flip_probability": 0.003}
    return killed(stim.Circuit.generated("repetition_code:memory", distance=7, rounds=25, **noise), "1 3")


def stretches() -> stim.Circuit:
    """Four checks are dead for 6 rounds of every 20."""
    noise = {"after_clifford_depolarization": 0.003, "before_measure_flip_probability": 0.002}
    code = stim.Circuit.generated("surface_code:rotated_memory_z", distance=5, rounds=3, **noise)
    at = next(k for k, step in enumerate(code) if step.name == "REPEAT")
    well = code[at].body_copy()
    return code[:at] + (killed(well, "17 19 28 36") * 6 + well * 14) * 4 + code[at + 1 :]


def dead_qubit(noise: str = "DEPOLARIZE1(0.75)") -> stim.Circuit:
    """A data qubit is lost, and a check beside it is dead."""
    code = str(killed(memory(5, 0.003, rounds=20), "26"))
    return stim.Circuit(code.replace("MR ", f"{noise} 27\nMR "))


def predict(folder: Path, *flags: object) -> str:
    return seamgrid(
        "predict", "--dem", folder / "m.dem", "--in", folder / "in", "--in_format", "b8", *flags
    ).stdout


@pytest.mark.parametrize(
    ("circuit", "window", "most"),
    [
        (end_checks(), (0, 0), 0.35),
        (end_checks(), (10, 10), 0.5),
        (stretches(), (0, 0), 0.9),
        (stretches(), (15, 12), 0.9),
        (dead_qubit(), (0, 0), 1),
        (dead_qubit("Y_ERROR(0.5)"), (0, 0), 1.1),
    ],
    ids=["end checks", "end checks in windows", "stretches", "stretches in windows", "qubit", "only Y"],
)
def test_errors_beside_correlated_pymatchings(
    tmp_path: Path, circuit: stim.Circuit, window: tuple[int, int], most: float
) -> None:
    dem = error_model(circuit)
    dem.to_file(tmp_path / "m.dem")
    events, flips = circuit.compile_detector_sampler(seed=1).sample(
        8000, separate_observables=True, bit_packed=True
    )
    events.tofile(tmp_path / "in")
    matching = pymatching.Matching.from_detector_error_model(dem, enable_correlations=True)
    theirs = (matching.decode_batch(events, bit_packed_shots=True, enable_correlations=True) != flips).sum()
    flags = ["--core", window[0], "--buffer", window[1], "--out_format", "01"]
    ours = sum(
        int(line) != flip for line, flip in zip(predict(tmp_path, *flags).split(), flips[:, 0], strict=True)
    )
    assert theirs > 100
    assert ours < most * theirs

    events[:40].tofile(tmp_path / "in")
    for name, way in {"own": [], "wanted": ["--reference"]}.items():
        predict(tmp_path, *flags, *way, "--edges_out", tmp_path / name)
    assert (tmp_path / "own").read_text() == (tmp_path / "wanted").read_text()


def errors_of(circuit: stim.Circuit, rule: str, model: stim.Circuit | None = None) -> int:
    events, flips = circuit.compile_detector_sampler(seed=1).sample(8000, separate_observables=True)
    return int((Decoder(model or circuit, rule=rule).decode_batch(events) != flips).sum())


def test_ensemble_keeps_its_gain_beside_a_lost_qubit() -> None:
    assert 200 < errors_of(dead_qubit(), "ensemble") < 1.05 * errors_of(dead_qubit(), "correlated")


def test_a_qubit_with_only_y_errors_is_not_taken_for_a_lost_one() -> None:
    """Its edges in A and B happen together, which is evidence."""
    only_y = dead_qubit("Y_ERROR(0.5)")
    assert 200 < errors_of(only_y, "correlated") < 0.92 * errors_of(only_y, "correlated", dead_qubit())
