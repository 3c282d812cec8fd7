"""What a circuit means is Stim's to say, however it is written."""

import numpy as np
import pymatching
import pytest
import stim

import seamgrid

CHECKS = "X_ERROR(0.02) 0 1 2 3 4 \n MZZ({}) 0 1 1 2 2 3 3 4 \n" + "".join(
    f"DETECTOR rec[-{k}] rec[-{k + 4}] \n" for k in (4, 3, 2, 1)
)
AFTER = {"start": ["idle"], "idle": ["idle", "end"]}
PATH = ["start", "idle", "idle", "idle", "end"]


def repetition_blocks(end: str, idle: str = "") -> dict[str, stim.Circuit]:
    cycle = CHECKS.format(0.02)
    texts = {"start": f"MPAD 0 0 0 0 \n {cycle}", "idle": cycle * 3 + idle, "end": end}
    return {name: stim.Circuit(text) for name, text in texts.items()}


def errors_of_program_and_pymatching(blocks: dict[str, stim.Circuit]) -> tuple[int, int]:
    """On the same 2,000 shots. Without noise, all of the blocks' results are 0."""
    whole = sum((blocks[name] for name in PATH), stim.Circuit())
    simulator = stim.FlipSimulator(batch_size=2000, seed=1)
    simulator.do(whole)
    flips = simulator.get_observable_flips().T
    assert flips.sum() > 200
    run = seamgrid.Program(blocks, after=AFTER).open()
    ends = np.cumsum([blocks[name].num_measurements for name in PATH])
    for shot in simulator.get_measurement_flips().T:
        for name, bits in zip(PATH, np.split(shot, ends[:-1]), strict=True):
            run.append(name, bits)
    run.close()
    own = np.array([update.prediction for update in run if update.completes_shot])
    matching = pymatching.Matching(whole.detector_error_model(decompose_errors=True))
    theirs = matching.decode_batch(simulator.get_detector_flips().T)
    return int((own != flips).sum()), int((theirs != flips).sum())


@pytest.mark.parametrize(
    "asked",
    [
        "OBSERVABLE_INCLUDE(0) Z0",
        "H 4 \n OBSERVABLE_INCLUDE(0) !X4",
        "M 1 \n OBSERVABLE_INCLUDE(0) Z0 rec[-1] Z2 \n OBSERVABLE_INCLUDE(1) Z0 rec[-1]",
        "H_YZ 0 \n OBSERVABLE_INCLUDE(0) Z3 Y0 Z3",
    ],
)
def test_a_program_follows_pauli_targets(asked: str) -> None:
    own, theirs = errors_of_program_and_pymatching(repetition_blocks(CHECKS.format(0) + asked))
    assert own <= 1.5 * theirs + 5
