"""With a dead check, `ensemble` keeps its trials, which have no votes."""

import re
from pathlib import Path

import numpy as np
import stim

from harness import seamgrid
from seamgrid import Decoder
from seamgrid.circuits import error_model, modular_memory


def test_its_edges_are_the_references(tmp_path: Path) -> None:
    text = str(modular_memory(distance=5, rounds=10, p_bulk=0.002, p_seam=0.07))
    circuit = stim.Circuit(re.sub(r"(?m)^ *(?=MR[ (])", "X_ERROR(0.5) 50\n", text))
    model, events = error_model(circuit), circuit.compile_detector_sampler(seed=1).sample(300)
    model.to_file(tmp_path / "m.dem")
    stim.write_shot_data_file(data=events, path=tmp_path / "in", format="b8", num_detectors=events.shape[1])
    for name, flags in {"own": [], "wanted": ["--reference"]}.items():
        files = ["--dem", tmp_path / "m.dem", "--in", tmp_path / "in", "--edges_out", tmp_path / name]
        seamgrid("predict", *files, "--out", tmp_path / "flips", "--rule", "ensemble", *flags)
    assert (tmp_path / "own").read_bytes() == (tmp_path / "wanted").read_bytes()
    first, refined = (Decoder(model, rule=rule).decode_batch(events) for rule in ("accurate", "ensemble"))
    assert not np.array_equal(first, refined)


def test_its_trials_along_the_check_add_no_errors() -> None:
    noise = {"after_clifford_depolarization": 0.004, "before_measure_flip_probability": 0.004}
    code = stim.Circuit.generated("repetition_code:memory", distance=7, rounds=100, **noise)
    circuit = stim.Circuit(str(code).replace("MR ", "X_ERROR(0.5) 5 \n MR "))
    events, flips = circuit.compile_detector_sampler(seed=1).sample(50_000, separate_observables=True)
    first, refined = (Decoder(circuit, rule=rule).decode_batch(events) for rule in ("accurate", "ensemble"))
    assert (refined != flips).sum() <= 1.05 * (first != flips).sum()
