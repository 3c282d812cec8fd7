"""The rounds that a workload states for a Stim file are checked against the file."""

import json
import random
import re
import subprocess
from pathlib import Path

import pytest
import sinter
import stim

from floquet import floquet
from harness import PROGRAM, release, seamgrid
from noisy_circuits import MEMORIES
from seamgrid import Model, collect
from seamgrid.circuits import error_model, modular_memory
from sweeping import Sweep


def memory(rounds: int, code: str = "surface_code:rotated_memory_z") -> stim.Circuit:
    return stim.Circuit.generated(code, distance=5, rounds=rounds, after_clifford_depolarization=0.006)


def without_coordinates(circuit: stim.Circuit) -> stim.Circuit:
    return stim.Circuit(re.sub(r"DETECTOR\(.*\)", "DETECTOR", str(circuit)))


def staggered(rounds: int) -> stim.DetectorErrorModel:
    """As in a honeycomb code, a round has three layers of time, and each check has a detector in one."""
    lines = [
        f"detector({t % 3}, {t}) D{t}\nerror(0.01) D{t} L0\nerror(0.01) D{t} D{t + 1}"
        for t in range(3 * rounds)
    ]
    return stim.DetectorErrorModel("\n".join([*lines, f"detector(0, {3 * rounds}) D{3 * rounds}"]))


def repetition(*, reset: bool = True, order: str = "round", label: str = "{check}, {round}") -> stim.Circuit:
    """30 rounds of 4 checks. Without resets, a detector compares measurements two rounds apart."""
    step = (
        f"X_ERROR(0.02) 0 1 2 3 4 5 6 7 8\nCX 0 1 2 3 4 5 6 7 2 1 4 3 6 5 8 7\nM{'R' * reset}(0.02) 1 3 5 7"
    )
    lines = [*[step] * 30, "M(0.02) 0 2 4 6 8", "OBSERVABLE_INCLUDE(0) rec[-1]"]

    def value(check: int, round: int) -> set[int]:
        if round == 30:
            return {120 + check, 121 + check}
        return {4 * each + check for each in ([round] if reset else [round, round - 1]) if each >= 0}

    places = [(check, round) for round in range(31) for check in range(4)]
    shuffled = random.Random(1).sample(places, len(places))
    for check, round in {"round": places, "check": sorted(places), "none": shuffled}[order]:
        records = " ".join(f"rec[{each - 125}]" for each in value(check, round) ^ value(check, round - 1))
        lines.append(f"DETECTOR({label.format(check=check, round=round)}) {records}")
    return stim.Circuit("\n".join(lines))


def verdict(folder: Path, source: stim.Circuit | stim.DetectorErrorModel, **keys: object) -> str:
    key = "circuit" if isinstance(source, stim.Circuit) else "dem"
    source.to_file(folder / "file")
    sweep = Sweep(folder, {key: "file", "max_shots": 1, **keys})
    done = seamgrid("sweep", sweep.workload, "--check", check=False)
    is_questioned = "that you state" in done.stderr
    assert ("trust_rounds = true" in done.stderr) == (is_questioned and not done.returncode)
    assert is_questioned or not done.returncode, done.stderr
    return "refused" if done.returncode else "withheld" if is_questioned else "taken"


@pytest.mark.parametrize(
    ("source", "verdicts"),
    [
        (
            memory(10),
            {
                10: "taken",
                9: "withheld",
                11: "withheld",
                12: "withheld",
                5: "withheld",
                13: "refused",
                3: "refused",
            },
        ),
        (error_model(memory(10)), {10: "taken", 11: "withheld", 1000: "refused"}),
        (memory(10).flattened(), {10: "taken", 30: "refused"}),
        (memory(1), {1: "taken", 5: "refused"}),
        (memory(10**9, "repetition_code:memory"), {10**9: "taken", 10: "refused", 2 * 10**9: "refused"}),
        (MEMORIES["erasure"](14), {14: "taken", 42: "refused"}),
        (
            staggered(12),
            {12: "taken", 36: "taken", 20: "withheld", 6: "withheld", 4: "refused", 108: "refused"},
        ),
        (
            without_coordinates(memory(10)),
            {10: "taken", 11: "withheld", 3: "withheld", 30: "refused", 1000: "refused"},
        ),
    ],
    ids=["circuit", "dem", "flat", "one round", "long", "exclusive", "staggered", "no coordinates"],
)
def test_stated_rounds_must_fit_the_file(
    tmp_path: Path, source: stim.Circuit | stim.DetectorErrorModel, verdicts: dict[int, str]
) -> None:
    assert {rounds: verdict(tmp_path, source, rounds_per_shot=rounds) for rounds in verdicts} == verdicts


def test_multiples_of_the_distance_and_the_metadatas_rounds_are_checked_too(tmp_path: Path) -> None:
    assert verdict(tmp_path, memory(5), rounds_per_shot="d", metadata={"d": 5}) == "taken"
    assert verdict(tmp_path, memory(5), rounds_per_shot="3d", metadata={"d": 5}) == "refused"
    assert verdict(tmp_path, memory(15), rounds_per_shot="d", metadata={"d": 5}) == "refused"
    assert verdict(tmp_path, memory(5), metadata={"rounds": 15}) == "refused"


@pytest.mark.parametrize("label", ["{check}, {round}", "{round}, {check}"])
@pytest.mark.parametrize(("reset", "order"), [(False, "round"), (True, "check"), (False, "none")])
def test_neither_resets_nor_the_detectors_order_change_a_circuits_rounds(
    tmp_path: Path, reset: bool, order: str, label: str
) -> None:
    circuit = repetition(reset=reset, order=order, label=label)
    verdicts = {30: "taken", 15: "withheld", 3: "refused", 90: "refused"}
    assert {rounds: verdict(tmp_path, circuit, rounds_per_shot=rounds) for rounds in verdicts} == verdicts


@pytest.mark.parametrize(
    ("source", "verdicts"),
    [
        (error_model(repetition(reset=False)), {30: "taken", 15: "withheld", 3: "refused"}),
        (error_model(repetition(order="check")), {30: "withheld", 3: "withheld", 90: "refused"}),
        (
            error_model(repetition(order="check", label="{round}, {check}")),
            {30: "withheld", 3: "withheld", 90: "refused"},
        ),
        (repetition(reset=False, label="{round}"), {30: "taken", 15: "withheld"}),
    ],
    ids=["dem", "dem by check", "and time first", "only time"],
)
def test_no_wrong_number_passes_in_silence_where_less_is_known(
    tmp_path: Path, source: stim.Circuit | stim.DetectorErrorModel, verdicts: dict[int, str]
) -> None:
    assert {rounds: verdict(tmp_path, source, rounds_per_shot=rounds) for rounds in verdicts} == verdicts


def in_one_instruction(qubits: list[int]) -> stim.Circuit:
    """Each of 30 rounds measures one qubit."""
    detectors = "".join(f"DETECTOR rec[{-1 - i}]\n" for i in range(30))
    return stim.Circuit(f"M(0.1) {' '.join(map(str, qubits))}\n{detectors}OBSERVABLE_INCLUDE(0) rec[-1]")


@pytest.mark.parametrize(
    ("circuit", "rounds"),
    [
        (without_coordinates(floquet(6, 10, 0.002, 1)), 30),
        (in_one_instruction([0] * 30) * 2, 60),
        (in_one_instruction(list(range(30))), 30),
        (without_coordinates(memory(10**9, "repetition_code:memory")), 10**9),
    ],
    ids=["steps of a period", "joined instructions", "fresh qubits", "long"],
)
def test_no_true_count_is_refused_without_coordinates(
    tmp_path: Path, circuit: stim.Circuit, rounds: int
) -> None:
    assert verdict(tmp_path, circuit, rounds_per_shot=rounds) != "refused"


@pytest.mark.parametrize(
    ("source", "rounds"),
    [
        (memory(10), 11),
        (error_model(repetition(order="check")), 3),
        (error_model(repetition(order="check", label="{round}, {check}")), 3),
    ],
    ids=["one too many", "dem by check", "and time first"],
)
def test_unconfirmed_rounds_give_no_rate_per_round_until_the_user_insists(
    tmp_path: Path, source: stim.Circuit | stim.DetectorErrorModel, rounds: int
) -> None:
    source.to_file(tmp_path / "file")
    key = "circuit" if isinstance(source, stim.Circuit) else "dem"
    entry = {key: "file", "rounds_per_shot": rounds, "max_errors": 5}
    sweep = Sweep(tmp_path, entry)
    (point,) = sweep.run(None, "--plots=false")["points"]
    assert (point["per_round"], point["per_round_low"], point["per_round_high"]) == (None, None, None)
    assert point["per_shot"] > 0
    (row,) = sweep.stats()
    assert (row.json_metadata["rounds"], row.json_metadata["unchecked_rounds"]) == (None, rounds)

    points = Sweep(tmp_path, {**entry, "trust_rounds": True}).run(None, "--plots=false")["points"]
    (trusted,) = (each for each in points if each["rounds"] == rounds)
    assert trusted["per_round"] == pytest.approx(trusted["per_shot"] / rounds, rel=0.5)


def test_a_point_that_has_rates_per_round_is_not_counted_again_without_them(tmp_path: Path) -> None:
    memory(10).to_file(tmp_path / "file")
    entry = {"circuit": "file", "rounds_per_shot": 11, "max_shots": 100}
    sweep = Sweep(tmp_path, entry)
    words = ["sweep", sweep.workload, "--out", sweep.out, "--plots=false"]
    subprocess.run([release("c5f07634") / ".venv" / "bin" / "seamgrid", *words], check=True)
    refused = seamgrid(*words, check=False)
    assert refused.returncode == 1
    assert "add `trust_rounds = true` to go on with them" in refused.stderr
    sweep = Sweep(tmp_path, {**entry, "trust_rounds": True, "max_shots": 150})
    assert [(each["rounds"], each["shots"]) for each in sweep.run(None, "--plots=false")["points"]] == [
        (11, 150)
    ]


@pytest.mark.parametrize("is_old", [True, False], ids=["of 0.4.0", "insisting since"])
def test_a_failed_shot_is_explained_whatever_the_workload_trusts(tmp_path: Path, is_old: bool) -> None:
    memory(10).to_file(tmp_path / "file")
    entry = {"circuit": "file", "rounds_per_shot": 11, "max_errors": 1}
    sweep = Sweep(tmp_path, entry)
    program = release("c5f07634") / ".venv" / "bin" / "seamgrid" if is_old else PROGRAM
    subprocess.run([program, "sweep", sweep.workload, "--out", sweep.out, "--plots=false"], check=True)
    Sweep(tmp_path, {**entry, "trust_rounds": not is_old})
    seamgrid("explain", sweep.out)
    assert len(list(sweep.out.glob("failed_shots/*-failure1.json"))) == 1


def test_an_analysis_that_insists_adds_up_the_shots_of_both_points(tmp_path: Path) -> None:
    memory(10).to_file(tmp_path / "file")
    for trusts, shots in (False, 300), (True, 200):
        entry = {"circuit": "file", "rounds_per_shot": 11, "trust_rounds": trusts, "max_shots": shots}
        (sweep := Sweep(tmp_path, entry)).run(None, "--plots=false")
    (point,) = json.loads(seamgrid("analyze", sweep.out, "--trust_rounds", "--json").stdout)["points"]
    assert (point["metadata"]["rounds"], point["shots"]) == (11, 500)
    assert point["per_round"]["high"] < point["per_shot"]["high"] / 10


@pytest.mark.parametrize("stated", [9, 10])
def test_a_guess_at_an_error_models_rounds_confirms_nothing(tmp_path: Path, stated: int) -> None:
    model = error_model(without_coordinates(modular_memory(distance=3, rounds=9, p_bulk=0.001)))
    assert Model.from_detector_error_model(model).rounds == 10
    model.to_file(tmp_path / "file")
    sweep = Sweep(tmp_path, {"dem": "file", "rounds_per_shot": stated, "max_shots": 1})
    warning = seamgrid("sweep", sweep.workload, "--check").stderr
    assert "that you state: its detectors lack coordinates" in warning


def test_insisting_lifts_no_refusal(tmp_path: Path) -> None:
    verdicts = {10: "taken", 11: "taken", 30: "refused"}
    assert {
        n: verdict(tmp_path, memory(10), rounds_per_shot=n, trust_rounds=True) for n in verdicts
    } == verdicts


@pytest.mark.parametrize(("trusts", "rounds"), [(False, None), (True, 11)])
def test_tasks_can_insist_too(tmp_path: Path, trusts: bool, rounds: int | None) -> None:
    task = sinter.Task(circuit=memory(10), json_metadata={"rounds": 11})
    collect(task, max_shots=10, out=tmp_path, trust_rounds=trusts)
    (row,) = sinter.read_stats_from_csv_files(tmp_path / "stats.csv")
    assert row.json_metadata["rounds"] == rounds


@pytest.mark.parametrize(
    ("more", "last", "expected"),
    [("", 0.01, "taken"), ("error(0.01) D0 D1", 0.01, "withheld"), ("", 0, "withheld")],
    ids=["independent", "joined", "a quiet readout"],
)
def test_each_layer_is_a_round_if_all_are_noisy_and_independent(
    tmp_path: Path, more: str, last: float, expected: str
) -> None:
    layer = "detector(0, 0) D0\nerror({}) D0 L0\n{}\nshift_detectors(0, 1) 1\n"
    model = stim.DetectorErrorModel(19 * layer.format(0.01, more) + layer.format(last, "")).flattened()
    assert verdict(tmp_path, model, rounds_per_shot=20) == expected
