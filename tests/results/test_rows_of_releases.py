"""Rows that two releases count alike are added up, and all others stay apart."""

import os
import subprocess
from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from itertools import product
from pathlib import Path

import pytest
import sinter
import stim

from floquet import floquet
from harness import release
from results.test_analysis_claims import summary_of
from results.test_analysis_identity import write
from seamgrid import Error, collect
from seamgrid._merge import read_points
from seamgrid.sinter import decoders
from sweeping import Sweep


def bursts() -> stim.Circuit:
    """One error of each round flips 34 detectors, which Stim decomposes wrongly."""
    burst = "E(0.02) " + " ".join(f"X{2 * bit}" for bit in range(1, 35, 2))
    code = stim.Circuit.generated(
        "repetition_code:memory",
        distance=35,
        rounds=6,
        before_round_data_depolarization=0.12,
        before_measure_flip_probability=0.01,
    )
    return stim.Circuit(str(code).replace("DEPOLARIZE1", f"{burst}\nDEPOLARIZE1"))


def heralds_first(d: int = 17) -> stim.Circuit:
    qubits = " ".join(map(str, range(d)))
    lines = [f"HERALDED_ERASE(0.1) {qubits}", *(f"DETECTOR rec[{i - d}]" for i in range(d))]
    for n in range(6):
        lines += [f"X_ERROR(0.13) {qubits}", "MZZ(0.02) " + " ".join(f"{i} {i + 1}" for i in range(d - 1))]
        lines += [
            f"DETECTOR rec[{i + 1 - d}]" + (f" rec[{i + 2 - 2 * d}]" if n else "") for i in range(d - 1)
        ]
    return stim.Circuit("\n".join([*lines, "M 0", "OBSERVABLE_INCLUDE(0) rec[-1]"]))


def hubs() -> stim.Circuit:
    return floquet(6, 2, 0.009, 3)


def far_heralds() -> stim.Circuit:
    """The heralds of all eight rounds are declared at the end."""
    lines = []
    for n in range(8):
        lines += ["HERALDED_ERASE(0.1) 0 1 2", "X_ERROR(0.05) 0 1 2", "MZZ(0.02) 0 1 1 2"]
        lines += [f"DETECTOR({i}, {n}) rec[{i - 2}]" + (f" rec[{i - 7}]" if n else "") for i in range(2)]
    lines += [f"DETECTOR({2 + 3 * n + q}, 8) rec[{5 * n + q - 40}]" for n in range(8) for q in range(3)]
    return stim.Circuit("\n".join([*lines, "M 0", "OBSERVABLE_INCLUDE(0) rec[-1]"]))


def far_backers() -> stim.Circuit:
    """Two codes share errors, and the second one's detectors of all eight rounds are declared at the end."""
    lines = []
    for n in range(8):
        lines += ["E(0.05) X1 X4", "X_ERROR(0.05) 0 1 2 3 4 5"]
        lines += ["MZZ(0.02) 3 4 4 5 0 1 1 2"]
        lines += [f"DETECTOR({i}, {n}) rec[{i - 2}]" + (f" rec[{i - 6}]" if n else "") for i in range(2)]
    for n, i in product(range(8), range(2)):
        at = 4 * n + i - 32
        lines.append(f"DETECTOR({2 + 2 * n + i}, 8) rec[{at}]" + (f" rec[{at - 4}]" if n else ""))
    return stim.Circuit("\n".join([*lines, "M 0", "OBSERVABLE_INCLUDE(0) rec[-1]"]))


def run_release(commit: str, sweep: Sweep) -> None:
    environment = {key: value for key, value in os.environ.items() if key != "SEAMGRID_PYTHON"}
    words = [release(commit) / "build" / "seamgrid", "sweep", sweep.workload, "--out", sweep.out]
    subprocess.run(words, env=environment, check=True, capture_output=True)


def run_by(commit: str, sweep: Sweep) -> sinter.TaskStats:
    run_release(commit, sweep)
    (row,) = sweep.stats()
    return row


def sweep_of(folder: Path, circuit: stim.Circuit, **keys: object) -> Sweep:
    sweep = Sweep(folder, {"circuit": "c.stim", "max_shots": 300, **keys}, seed=1)
    circuit.to_file(folder / "c.stim")
    return sweep


@pytest.mark.parametrize(
    ("commit", "make", "keys", "decoder"),
    [
        *(
            (commit, make, {}, decoder)
            for commit in ("f6cc9c6", "843e18f")
            for make, decoder in (
                (bursts, "correlated-2"),
                (heralds_first, "correlated-8"),
                (hubs, "correlated-4"),
            )
        ),
        ("c689fd7a", far_heralds, {"rule": "ensemble"}, "ensemble-8"),
        ("c689fd7a", far_backers, {"rule": "ensemble"}, "ensemble-6"),
        ("c689fd7a", far_backers, {"rule": "ensemble", "postselected_detectors": [0]}, "ensemble-6"),
    ],
)
def test_a_rerun_supersedes_what_was_counted_otherwise(
    tmp_path: Path, commit: str, make: Callable[[], stim.Circuit], keys: dict[str, object], decoder: str
) -> None:
    sweep = sweep_of(tmp_path, make(), **keys)
    old = run_by(commit, sweep)
    sweep.start(None, "--check").wait()  # The run then has its models from the cache.
    sweep.run(None, "--plots=false")
    assert {row.decoder: row.shots for row in sweep.stats()} == {
        f"{old.decoder}-{old.strong_id:.6}": 300,
        f"seamgrid-{decoder}": 300,
    }


@pytest.mark.parametrize(
    ("make", "keys", "decoder", "rival"),
    [
        (hubs, {}, "correlated-4", "ensemble-4"),
        (far_backers, {}, "correlated-2", "ensemble-6"),
        (far_backers, {"core": 0}, "correlated-2", "ensemble-6"),
    ],
)
def test_what_was_counted_alike_goes_on(
    tmp_path: Path, make: Callable[[], stim.Circuit], keys: dict[str, object], decoder: str, rival: str
) -> None:
    old = run_by("c689fd7a", sweep_of(tmp_path, make(), **keys))
    (same,) = sweep_of(tmp_path / "fresh", make(), **keys).run(None, "--plots=false")["points"]
    assert (same["strong_id"], same["errors"]) == (old.strong_id, old.errors)
    sweep = sweep_of(tmp_path, make(), **keys, max_shots=400, compare_with="ensemble")
    sweep.run(None, "--plots=false")
    (row,) = sweep.stats()
    assert (row.strong_id, row.decoder, row.shots) == (old.strong_id, f"seamgrid-{decoder}", 400)
    assert row.custom_counts[f"versus:seamgrid-{rival}:shots"] == 100


def test_a_compared_rule_keeps_its_shots_under_its_new_name(tmp_path: Path) -> None:
    run_by("c689fd7a", sweep_of(tmp_path, hubs(), compare_with="plain"))
    sweep = sweep_of(tmp_path, hubs(), compare_with="plain", max_shots=400)
    sweep.run(None, "--plots=false")
    counts = sweep.stats()[0].custom_counts
    assert {key: n for key, n in counts.items() if key.endswith(":shots")} == {
        "versus:seamgrid-plain-4:shots": 400
    }


def of_sizes(folder: Path, circuits: dict[int, stim.Circuit], **keys: object) -> Sweep:
    """Their key `r` says that their lengths agree, which earlier releases didn't measure."""
    files = [f"d={d},r=1.stim" for d in circuits]
    sweep = Sweep(folder, {"circuit": files, "metadata": "auto", "max_errors": 20, **keys}, seed=2**40)
    for name, circuit in zip(files, circuits.values(), strict=True):
        circuit.to_file(folder / name)
    return sweep


def fitted(*sources: Path) -> list[list[int]]:
    return [fit["code_distances"] for fit in summary_of(*sources)["suppression"]]


def repetition(d: int, rounds: int) -> stim.Circuit:
    return stim.Circuit.generated(
        "repetition_code:memory", distance=d, rounds=rounds, after_clifford_depolarization=0.03
    )


@pytest.mark.parametrize("rule", ["correlated", "ensemble"])
def test_one_releases_family_has_one_curve_whatever_its_names(tmp_path: Path, rule: str) -> None:
    circuits = {d: floquet(d, 3, 0.002, 1) for d in (3, 6)}
    if rule == "ensemble":
        circuits = {3: far_backers(), 5: repetition(5, 8)}
    sweep = of_sizes(tmp_path, circuits, rule=rule, **({"rounds_per_shot": 8} if rule == "ensemble" else {}))
    sweep.run(None, "--plots=false")
    assert len({row.decoder for row in sweep.stats()}) == 2
    assert fitted(sweep.out) == fitted(write(tmp_path / "bare.csv", sweep.stats())) == [list(circuits)]


@pytest.mark.parametrize(
    "make", [lambda d: floquet(d, 2, 0.005, 3), lambda d: repetition(d, 3)], ids=["changed", "alike"]
)
def test_files_from_before_and_after_matching_share_a_curve_only_once_they_are_run_again(
    tmp_path: Path, make: Callable[[int], stim.Circuit]
) -> None:
    sweeps = [
        of_sizes(tmp_path / user, {d: make(d)}, user=user) for user, d in (("ada", 6), ("bob", 9), ("cy", 6))
    ]
    old, new, same = sweeps
    rows = [run_by("843e18f" if sweep is old else "c689fd7a", sweep) for sweep in sweeps]
    bare = [write(tmp_path / f"{i}.csv", [row]) for i, row in enumerate(rows)]
    assert fitted(old.out, new.out) == fitted(*bare[:2]) == []
    assert len(read_points(bare[::2])) == 2
    assert fitted(same.out, new.out) == fitted(*bare[1:]) == [[6, 9]]
    for sweep in (old, new):
        sweep.run(None, "--plots=false")
        assert fitted(old.out, new.out) == [[6, 9]]


def test_a_bare_file_that_a_later_release_has_labelled_joins_no_two_releases(tmp_path: Path) -> None:
    run_by("843e18f", of_sizes(tmp_path, {6: floquet(6, 2, 0.005, 3)}))
    sweep = of_sizes(tmp_path, {9: floquet(9, 2, 0.005, 3)})
    run_release("c689fd7a", sweep)
    (reason,) = (
        each["reason"]
        for each in summary_of(write(tmp_path / "bare.csv", sweep.stats()))["unsupported"]
        if each["fit"] == "suppression"
    )
    assert "either side of release 0.3.0" in reason


def test_sinter_gets_other_counts_only_under_another_name() -> None:
    changed, alike = (
        circuit.detector_error_model(decompose_errors=True, approximate_disjoint_errors=True)
        for circuit in (far_backers(), repetition(3, 3))
    )
    assert decoders()["seamgrid-ensemble-6"].compile_decoder_for_dem(dem=changed)
    assert decoders()["seamgrid-ensemble-2"].compile_decoder_for_dem(dem=alike)
    with pytest.raises(Error, match="end its name in -8"):
        decoders()["seamgrid-ensemble-2"].compile_decoder_for_dem(dem=changed)


@pytest.mark.parametrize("rule", ["plain", "correlated", "accurate", "ensemble"])
def test_sinter_adds_nothing_to_the_floquet_rows_of_union_find(rule: str) -> None:
    changed, alike = (each.detector_error_model(decompose_errors=True) for each in (hubs(), repetition(3, 3)))
    assert decoders()[f"seamgrid-{rule}-6"].compile_decoder_for_dem(dem=changed)
    assert decoders()[f"seamgrid-{rule}-2"].compile_decoder_for_dem(dem=alike)
    with pytest.raises(Error, match="end its name in"):
        decoders()[f"seamgrid-{rule}-2"].compile_decoder_for_dem(dem=changed)


def stripped(row: sinter.TaskStats) -> sinter.TaskStats:
    return replace(row, custom_counts=Counter())


def test_files_without_labels_join_no_two_releases(tmp_path: Path) -> None:
    old, new, same, now = (
        of_sizes(tmp_path / user, {d: floquet(d, 2, 0.005, 3)}, user=user)
        for user, d in (("ada", 6), ("bob", 9), ("cy", 6), ("di", 9))
    )
    now.run(None, "--plots=false")
    rows = [run_by("843e18f", old), run_by("c689fd7a", new), run_by("c689fd7a", same), *now.stats()]
    bare = [write(tmp_path / f"{i}.csv", [stripped(row)]) for i, row in enumerate(rows)]
    assert fitted(bare[0], bare[1]) == fitted(old.out, bare[1]) == []
    assert len(read_points([bare[0], bare[2]])) == 2
    assert fitted(write(tmp_path / "both.csv", [stripped(rows[0]), stripped(rows[3])])) == []
    assert fitted(write(tmp_path / "one.csv", [stripped(rows[2]), stripped(rows[1])])) == [[6, 9]]


def test_two_files_of_one_chosen_seed_join_no_two_releases(tmp_path: Path) -> None:
    old, new = (of_sizes(tmp_path / str(d), {d: floquet(d, 2, 0.005, 3)}) for d in (6, 9))
    for sweep in (old, new):
        sweep.workload.write_text(sweep.workload.read_text().replace(str(2**40), "1"))
    row = run_by("843e18f", old)
    run_release("c689fd7a", sweep_of(old.out.parent, repetition(3, 3)))  # It labels the old rows.
    (labelled,) = (each for each in old.stats() if each.strong_id == row.strong_id)
    files = write(tmp_path / "a.csv", [labelled]), write(tmp_path / "b.csv", [run_by("c689fd7a", new)])
    assert fitted(*files) == []


def test_a_shared_seed_shows_no_shared_release(tmp_path: Path) -> None:
    old, new = (of_sizes(tmp_path / str(d), {d: floquet(d, 2, 0.005, 3)}) for d in (6, 9))
    for sweep in (old, new):
        sweep.workload.write_text(sweep.workload.read_text().replace(str(2**40), "1"))
    run_by("843e18f", old)
    sweep_of(old.out.parent, repetition(3, 3)).run(None, "--plots=false")  # It labels the old rows.
    new.run(None, "--plots=false")
    with (new.out / "stats.csv").open("a") as stats:
        stats.write((old.out / "stats.csv").read_text().partition("\n")[2])
    assert fitted(new.out) == fitted(write(tmp_path / "bare.csv", new.stats())) == []


def test_a_seeded_familys_bare_rows_have_one_curve(tmp_path: Path) -> None:
    circuits = {d: floquet(d, 3, 0.002, 1) for d in (3, 6)}
    sweep = of_sizes(tmp_path, circuits)
    sweep.run(None, "--plots=false", "--seed", 1)
    assert len({row.decoder for row in sweep.stats()}) == 2
    assert fitted(write(tmp_path / "bare.csv", sweep.stats())) == [[3, 6]]
    tasks = [sinter.Task(circuit=circuit, json_metadata={"d": d}) for d, circuit in circuits.items()]
    rows = collect(tasks, decoders=["correlated", "plain"], max_errors=20, seed=1)
    assert fitted(write(tmp_path / "collected.csv", rows)) == [[3, 6], [3, 6]]


def test_a_row_that_got_an_earlier_name_joins_no_later_curve(tmp_path: Path) -> None:
    """A directory of 0.3.0 gives its own name to the rows that are appended to it."""
    sweep = of_sizes(tmp_path, {d: floquet(d, 2, 0.005, 3) for d in (6, 9)})
    sweep.run(None, "--plots=false", "--seed", 1)
    first, second = sweep.stats()
    assert fitted(write(tmp_path / "a.csv", [first, second])) == [[6, 9]]
    assert (
        fitted(write(tmp_path / "b.csv", [first.with_edits(decoder="seamgrid-correlated-2"), second])) == []
    )
