"""What a circuit means is Stim's to say, however it is written."""

import numpy as np
import pymatching
import pytest
import stim

import seamgrid
from device_circuits import check_updates, surface_code
from program import lattice_surgery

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
    assert flips.sum() > 100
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


@pytest.mark.parametrize("observed", ["rec[-1]", "rec[-5]", "rec[-4]", "rec[-3] rec[-5]"])
def test_a_program_takes_an_error_that_is_split_with_a_remainder(observed: str) -> None:
    """The third bit is read as its parity with the first, whose wrong result no Pauli's edges make up."""
    value = ["rec[-5]", "rec[-4]", "rec[-3] rec[-5]", "rec[-2]", "rec[-1]"]
    checks = "".join(f"DETECTOR {value[k]} {value[k + 1]} rec[{k - 9}] \n" for k in (2, 1, 0, 3))
    end = f"CX 0 2 \n M(0.1) 0 \n M(0.02) 1 2 3 4 \n {checks} OBSERVABLE_INCLUDE(0) {observed}"
    own, theirs = errors_of_program_and_pymatching(repetition_blocks(end))
    assert own <= 1.5 * theirs + 5


@pytest.mark.parametrize("split", [0, 3])
def test_a_programs_edge_takes_the_observables_that_are_likelier_in_sum(split: int) -> None:
    """Five small errors outweigh a larger one, also if `split` of them lie in the block before."""
    small = "X_ERROR(0.005) 0 \n TICK \n"
    cycle = (
        f"{small * (5 - split)} E(0.018) X1 \n MZZ(0.001) 0 1 \n DETECTOR rec[-1] rec[-2] \n {small * split}"
    )
    end = "M 0 1 \n DETECTOR rec[-1] rec[-2] rec[-3] \n OBSERVABLE_INCLUDE(0) rec[-1]"
    texts = {"start": f"MPAD 0 \n {small * split} {cycle}", "idle": cycle, "end": cycle + small + end}
    own, theirs = errors_of_program_and_pymatching({name: stim.Circuit(text) for name, text in texts.items()})
    assert own <= theirs + 5


def test_a_program_follows_likely_errors_without_detectors() -> None:
    """PyMatching ignores both, so the right predictions are the opposite of its own."""
    end = (
        CHECKS.format(0)
        + "M 0 \n OBSERVABLE_INCLUDE(0) rec[-1] \n MPAD(1) 0 \n OBSERVABLE_INCLUDE(1) rec[-1]"
    )
    own, theirs = errors_of_program_and_pymatching(repetition_blocks(end, "E(0.99) X0 X1 X2 X3 X4"))
    assert own <= 1.2 * (4000 - theirs) + 5


def test_a_rare_else_is_no_likely_error() -> None:
    end = CHECKS.format(0) + "M 0 \n OBSERVABLE_INCLUDE(0) rec[-1]"
    blocks = repetition_blocks(end, "E(0.99) \n ELSE_CORRELATED_ERROR(1) X0 X1 X2 X3 X4")
    run = seamgrid.Program(blocks, after=AFTER).open()
    for name in PATH:
        run.append(name, np.zeros(blocks[name].num_measurements, bool))
    run.close()
    assert [update.observables.any() for update in run if update.completes_shot] == [False]


@pytest.mark.parametrize("basis", ["X", "Z"])
def test_a_program_may_prepare_either_basis(basis: str) -> None:
    both = {each: lattice_surgery.blocks(3, 0.003, 0.03, start=each, end=each) for each in "XZ"}
    blocks = {"start": stim.Circuit(), "idle": both["Z"]["idle"], "end": both[basis]["end"]}
    blocks |= {each: both[each]["start"] for each in "XZ"}
    program = seamgrid.Program(blocks, after={**AFTER, "start": ["X", "Z"], "X": ["idle"], "Z": ["idle"]})
    path = ["start", basis, "idle", "idle", "end"]
    whole = sum((blocks[name] for name in path), stim.Circuit())
    run, device = program.with_noise({"idle": blocks["idle"]}).open(), seamgrid.Device(whole)
    ends = np.cumsum([blocks[name].num_measurements for name in path])
    for shot in whole.compile_sampler(seed=1).sample(2000):
        device.end_shot(shot)
        for name, bits in zip(path, np.split(shot, ends[:-1]), strict=True):
            run.append(name, bits)
    run.close()
    device.close()
    own, wanted = (sum(u.observables.any() for u in each if u.completes_shot) for each in (run, device))
    assert 0 < own <= 1.2 * wanted + 5 < 400


def test_a_core_alone_leaves_short_shots_whole() -> None:
    circuit = surface_code(3, 3)
    assert seamgrid.Model.from_stim_circuit(circuit).with_window(core=5).core == 0
    check_device(seamgrid.Device(circuit, core=2), circuit)


def tossed_memory(rounds: int, use: str) -> stim.Circuit:
    """A coin is measured first and sets the logical state. After the loop, `use` names it as {}."""
    circuit = stim.Circuit("RX 0 \n M 0") + surface_code(3, rounds, 0.002)
    start = next(k for k, step in enumerate(circuit) if step.name == "TICK")
    circuit.insert(start, stim.Circuit("CX rec[-1] 1 rec[-1] 8 rec[-1] 15"))
    return circuit + stim.Circuit(use.format(f"rec[-{circuit.num_measurements}]"))


USES = ["OBSERVABLE_INCLUDE(0) {}", "R 0 \n CX {} 0 \n M 0 \n OBSERVABLE_INCLUDE(0) rec[-1]"]


def check_device(device: seamgrid.Device, circuit: stim.Circuit) -> None:
    bits = circuit.compile_sampler(seed=1).sample(40)
    for shot in bits:
        device.end_shot(shot)
    device.close()
    check_updates(list(device), circuit, bits, seamgrid.Model.from_stim_circuit(circuit))


@pytest.mark.parametrize("use", USES)
@pytest.mark.parametrize("rounds", [10, 13, 25, 300])
def test_a_rec_may_reach_across_the_loop(use: str, rounds: int) -> None:
    circuit = tossed_memory(rounds, use)
    check_device(seamgrid.Device(circuit), circuit)


@pytest.mark.parametrize("use", USES)
@pytest.mark.parametrize("length", [8, 11, 40, seamgrid.ENDLESS])
def test_such_a_circuit_has_no_other_length(use: str, length: int) -> None:
    with pytest.raises(seamgrid.Error, match=r"reach across.*before the loop"):
        seamgrid.Device(tossed_memory(10, use), rounds_per_shot=length)


def test_a_rec_may_reach_far_into_a_loop_of_any_length_that_holds_it() -> None:
    def memory(rounds: int) -> stim.Circuit:
        return surface_code(3, rounds, 0.002) + stim.Circuit(f"OBSERVABLE_INCLUDE(0) rec[-{9 + 8 * 24 + 2}]")

    for length, rounds in [(80, 80), (40, 40), (200, 200), (seamgrid.ENDLESS, 150)]:
        check_device(seamgrid.Device(memory(80), rounds_per_shot=length), memory(rounds))
    with pytest.raises(seamgrid.Error, match="20"):
        seamgrid.Device(memory(80), rounds_per_shot=20)
