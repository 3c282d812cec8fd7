"""The rounds that a workload states for a Stim file are checked against the file."""

import re
from pathlib import Path

import pytest
import stim

from harness import seamgrid
from noisy_circuits import MEMORIES
from seamgrid.circuits import error_model
from sweeping import Sweep


def memory(rounds: int, code: str = "surface_code:rotated_memory_z") -> stim.Circuit:
    return stim.Circuit.generated(code, distance=5, rounds=rounds, after_clifford_depolarization=0.006)


def staggered(rounds: int) -> stim.DetectorErrorModel:
    """As in a honeycomb code, a round has three layers of time, and each check has a detector in one."""
    lines = [
        f"detector({t % 3}, {t}) D{t}\nerror(0.01) D{t} L0\nerror(0.01) D{t} D{t + 1}"
        for t in range(3 * rounds)
    ]
    return stim.DetectorErrorModel("\n".join([*lines, f"detector(0, {3 * rounds}) D{3 * rounds}"]))


def verdict(folder: Path, source: stim.Circuit | stim.DetectorErrorModel, **keys: object) -> str:
    key = "circuit" if isinstance(source, stim.Circuit) else "dem"
    source.to_file(folder / "file")
    sweep = Sweep(folder, {key: "file", "max_shots": 1, **keys})
    done = seamgrid("sweep", sweep.workload, "--check", check=False)
    is_questioned = "that you state" in done.stderr
    assert is_questioned or not done.returncode, done.stderr
    return "refused" if done.returncode else "warned" if is_questioned else "taken"


@pytest.mark.parametrize(
    ("source", "verdicts"),
    [
        (memory(10), {10: "taken", 11: "taken", 12: "warned", 5: "warned", 13: "refused", 3: "refused"}),
        (error_model(memory(10)), {10: "taken", 1000: "refused"}),
        (memory(10).flattened(), {10: "taken", 30: "refused"}),
        (memory(1), {1: "taken", 5: "refused"}),
        (memory(10**9, "repetition_code:memory"), {10**9: "taken", 10: "refused", 2 * 10**9: "refused"}),
        (MEMORIES["erasure"](14), {14: "taken", 42: "refused"}),
        (staggered(12), {12: "taken", 36: "taken", 6: "warned", 4: "refused", 108: "refused"}),
        (stim.Circuit(re.sub(r"DETECTOR\(.*\)", "DETECTOR", str(memory(10)))), {10: "taken", 1000: "warned"}),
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
