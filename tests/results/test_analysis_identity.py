"""`analyze` counts each shot once, and joins only points of one experiment."""

import json
import os
import shutil
import subprocess
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import pytest
import sinter
import stim

from harness import PROGRAM, ROOT, Cluster, seamgrid
from jobs import Job
from sweeping import SMALL, Sweep

OURS = "seamgrid-correlated-2"


def row(metadata: dict[str, Any], rate: float, decoder: str = OURS, shots: int = 10**6) -> sinter.TaskStats:
    identity = json.dumps([decoder, metadata]).encode().hex()
    return sinter.TaskStats(identity, decoder, metadata, shots=shots, errors=round(rate * shots), seconds=1.5)


def write(path: Path, rows: Iterable[sinter.TaskStats]) -> Path:
    path.write_text("\n".join([sinter.CSV_HEADER, *(each.to_csv_line() for each in rows)]) + "\n")
    return path


def analyze(*sources: Path) -> Any:
    return json.loads(seamgrid("analyze", *sources, "--json", "--out", sources[0].parent / "fits").stdout)


def assert_refused(*sources: Path) -> None:
    refused = seamgrid("analyze", *sources, "--out", sources[0].parent / "fits", check=False)
    assert refused.returncode == 1
    assert "is a copy" in refused.stderr


def law(d: int, p: float) -> float:
    """It has a threshold at 0.01."""
    return 0.02 * (p / 0.01) ** ((d + 1) / 2)


def test_two_users_circuits_of_different_lengths_stay_apart(tmp_path: Path) -> None:
    def run(user: str, rounds: int) -> Sweep:
        sweep = Sweep(tmp_path / user, {"user": user, "circuit": "m.stim", "max_shots": 1000})
        circuit = stim.Circuit.generated(
            "repetition_code:memory", distance=3, rounds=rounds, after_clifford_depolarization=0.01
        )
        circuit.to_file(tmp_path / user / "m.stim")
        sweep.run(None)
        return sweep

    outs = [run(user, rounds).out for user, rounds in (("ada", 10), ("bob", 100), ("cy", 10))]
    assert sorted(point["metadata"]["user"] for point in analyze(*outs)["points"]) == ["ada+cy", "bob"]
    points = run("ada", 100).report()["points"]
    assert [point["superseded"] for point in points] == [False, False]


@pytest.mark.parametrize(("rounds", "points"), [(None, 2), (10, 1)])
def test_a_noise_id_without_a_length_joins_users_only_by_stated_rounds(
    tmp_path: Path, rounds: int | None, points: int
) -> None:
    metadata = {"file": "m.stim", "noise_id": "0123456789ab", "rounds": rounds}
    rows = [row({**metadata, "user": user}, 0.01) for user in ("ada", "bob")]
    assert len(analyze(write(tmp_path / "a.csv", rows))["points"]) == points


def test_users_rows_from_before_and_after_the_windows_changed_stay_apart(tmp_path: Path) -> None:
    ids = {"ada": "0123456789ab", "bob": "0123456789ab-11"}
    rows = [row({"file": "m.stim", "noise_id": ids[user], "rounds": 10, "user": user}, 0.01) for user in ids]
    assert len(analyze(write(tmp_path / "a.csv", rows))["points"]) == 2


CHANGED = ["exact_loops.stim", "loops.stim", "patches.dem", "phases.stim"]


@pytest.fixture
def stored(tmp_path: Path) -> Path:
    """Results of 0.2.0, with their workload and its files."""
    return Path(shutil.copytree(ROOT / "tests/stored/sweep-v2-files", tmp_path / "stored"))


def test_points_whose_windows_have_changed_supersede_the_old(stored: Path) -> None:
    def superseded() -> list[str]:
        seamgrid("sweep", stored / "workload.toml", "--out", stored)
        points = json.loads((stored / "report.json").read_text())["points"]
        current = [point["file"] for point in points if not point["superseded"]]
        assert sorted(current) == ["d=3.stim", "d=5.stim", *CHANGED]
        return sorted(point["file"] for point in points if point["superseded"])

    for _ in range(2):  # The second run's models are from the cache.
        assert superseded() == CHANGED
        assert [each.decoder for each in sinter.read_stats_from_csv_files(stored / "stats.csv")].count(
            OURS
        ) == 6
        shutil.copytree(ROOT / "tests/stored/sweep-v2-files", stored, dirs_exist_ok=True)


def test_another_length_of_a_circuit_supersedes_no_old_point(stored: Path) -> None:
    for name, loop in ("d=3.stim", "REPEAT 19"), ("phases.stim", "REPEAT 100"):
        (stored / name).write_text((stored / name).read_text().replace(loop, "REPEAT 150"))
    seamgrid("sweep", stored / "workload.toml", "--out", stored)
    points = json.loads((stored / "report.json").read_text())["points"]
    assert len(points) == 11
    assert sorted(point["file"] for point in points if point["superseded"]) == CHANGED[:3]


@pytest.mark.parametrize("by", ["a sweep", "a job", "another user"])
def test_old_rows_add_to_a_new_directorys_unless_their_windows_differ(
    stored: Path, tmp_path: Path, by: str, request: pytest.FixtureRequest
) -> None:
    sweep = Sweep(shutil.copytree(stored, tmp_path / "new"))
    user = 'user = "bob"\n' * (by == "another user")
    sweep.workload.write_text((stored / "workload.toml").read_text().replace("max_shots", f"{user}max_shots"))
    if by == "a job":
        cluster: Cluster = request.getfixturevalue("cluster")
        Job(cluster, sweep).finish()
    else:
        sweep.run(None)
    summary = analyze(stored, sweep.out)
    found = sorted((point["metadata"]["file"], point["shots"]) for point in summary["points"])
    assert found == [("d=3.stim", 4000), ("d=5.stim", 4000), *((name, 100) for name in sorted(2 * CHANGED))]
    assert len(summary["suppression"]) == 1


@pytest.mark.parametrize("logged", [False, True])
@pytest.mark.parametrize("goal", [1000, 7000])
def test_a_point_that_both_releases_extended_is_one_point(
    stored: Path, tmp_path: Path, logged: bool, goal: int
) -> None:
    workload = (stored / "workload.toml").read_text()
    sweep = Sweep(shutil.copytree(stored, tmp_path / "new"))
    sweep.workload.write_text(workload)
    sweep.run(None)
    # As 0.2.0 leaves it, which counts under the ids that it knows.
    tallies, old = (json.loads((each / "tallies.json").read_text()) for each in (sweep.out, stored))
    tallies["points"] |= old["points"]
    (sweep.out / "tallies.json").write_text(json.dumps(tallies))
    write(sweep.out / "stats.csv", [*sweep.stats(), *sinter.read_stats_from_csv_files(stored / "stats.csv")])
    rules = f"max_shots = {goal}\nlogged = {json.dumps(logged)}"
    sweep.workload.write_text(workload.replace("max_shots = 2000", rules))
    points = sweep.run(None)["points"]
    assert sorted(point["file"] for point in points if point["superseded"]) == CHANGED
    summary = analyze(sweep.out)
    found = [(each["decoder"], each["shots"]) for each in summary["points"] if "d" in each["metadata"]]
    assert found == [(OURS, max(goal, 4000))] * 2
    assert [fit["code_distances"] for fit in summary["suppression"]] == [[3, 5]]


def test_a_point_that_one_directory_has_superseded_is_still_added_up(stored: Path, tmp_path: Path) -> None:
    rows = sinter.read_stats_from_csv_files(stored / "stats.csv")
    rows = [
        row.with_edits(
            shots=row.shots + 1, custom_counts=Counter({f"run:9.1:0-{row.shots + 1}": row.shots + 1})
        )
        for row in rows
    ]
    more = write(tmp_path / "more.csv", rows)
    seamgrid("sweep", stored / "workload.toml", "--out", stored)
    points = analyze(more, stored)["points"]
    assert [point["shots"] for point in points if point["decoder"] != OURS] == [201] * 4


def test_rows_that_two_files_share_are_refused(tmp_path: Path) -> None:
    first, second, third = (row({"d": 3}, 0.01, "x", shots) for shots in (20000, 1000, 3000))
    tuesday = write(tmp_path / "tuesday.csv", [first, second])
    assert_refused(write(tmp_path / "monday.csv", [first]), tuesday)
    assert_refused(write(tmp_path / "fork.csv", [first, third]), tuesday)
    rounded = sinter.TaskStats(first.strong_id, "x", {"d": 3}, shots=21000, errors=210, seconds=3.004)
    assert_refused(write(tmp_path / "combined.csv", [rounded]), tuesday)

    tiny = row({"d": 3}, 0, "x", 1)
    apart = [write(tmp_path / f"{name}.csv", [tiny, own]) for name, own in (("a", first), ("b", third))]
    assert_refused(*apart)
    joined = write(tmp_path / "joined.csv", sinter.read_stats_from_csv_files(*apart))
    assert analyze(joined)["points"][0]["shots"] == 23002


def test_a_row_that_another_file_has_in_a_sum_is_refused(tmp_path: Path) -> None:
    first, second = (row({"d": 3}, 0.01, "x", shots) for shots in (1000, 2000))
    part = write(tmp_path / "part.csv", [first])
    assert_refused(part, write(tmp_path / "sum.csv", [first + second]))
    other = write(
        tmp_path / "other.csv", [row({"d": 5}, 0.01, "x", 500), first.with_edits(shots=0, errors=0)]
    )
    assert [point["shots"] for point in analyze(part, other)["points"]] == [1000, 500]


@pytest.mark.parametrize("distance", [3, 5], ids=["her point", "another point"])
def test_a_row_that_was_added_to_a_colleagues_results_is_refused(tmp_path: Path, distance: int) -> None:
    ada = Sweep(tmp_path / "ada", {**SMALL, "max_shots": 2000})
    bob = Sweep(tmp_path / "bob", {**SMALL, "distance": distance, "max_shots": 2000})
    for sweep in (ada, bob):
        sweep.run(None)
    assert sum(point["shots"] for point in analyze(ada.out, bob.out)["points"]) == 4000
    with (ada.out / "stats.csv").open("a") as stats:
        stats.write((bob.out / "stats.csv").read_text().split("\n", 1)[1])
    assert_refused(ada.out, bob.out)
    ada.run(None)
    assert_refused(ada.out, bob.out)


@pytest.mark.parametrize("is_taken_in", [False, True])
def test_an_added_row_is_refused_after_its_sweep_went_on(tmp_path: Path, is_taken_in: bool) -> None:
    ada, bob = (Sweep(tmp_path / name, {**SMALL, "max_shots": 2000}) for name in ("ada", "bob"))
    for sweep in (ada, bob):
        sweep.run(None)
    with (ada.out / "stats.csv").open("a") as stats:
        stats.write((bob.out / "stats.csv").read_text().split("\n", 1)[1])
    if is_taken_in:
        ada.run(None)
    Sweep(tmp_path / "bob", {**SMALL, "max_shots": 3000}).run(None)
    assert sum(point["shots"] for point in analyze(bob.out)["points"]) == 3000
    assert_refused(ada.out, bob.out)


def test_a_row_above_a_sweeps_own_is_refused_after_its_sweep_went_on(tmp_path: Path) -> None:
    ada, bob = (
        Sweep(tmp_path / "ada", {**SMALL, "max_shots": 1000}),
        Sweep(tmp_path / "bob", {**SMALL, "max_shots": 2000}),
    )
    for sweep in (ada, bob):
        sweep.run(None)
    own = (ada.out / "stats.csv").read_text().split("\n", 1)[1]
    (ada.out / "stats.csv").write_text((bob.out / "stats.csv").read_text() + own)
    Sweep(tmp_path / "bob", {**SMALL, "max_shots": 3000}).run(None)
    assert_refused(ada.out, bob.out)


def test_a_spreadsheets_empty_rows_are_skipped(tmp_path: Path) -> None:
    stats = write(tmp_path / "a.csv", [row({"d": 3}, 0.01)])
    stats.write_text(stats.read_text() + ",,,,,,,\r\n")
    assert [point["shots"] for point in analyze(stats)["points"]] == [10**6]


def test_extending_a_sweep_changes_no_file_of_a_hard_linked_snapshot(tmp_path: Path) -> None:
    def run(shots: int) -> Path:
        sweep = Sweep(
            tmp_path, {"distance": [3, 5], "p_bulk": 0.002, "rounds_per_shot": 3, "max_shots": shots}, seed=1
        )
        sweep.run(None)
        return sweep.out

    snapshot = shutil.copytree(run(20_000), tmp_path / "snapshot", copy_function=os.link)
    before = {path: path.read_bytes() for path in snapshot.rglob("*.*")}
    assert {".json", ".png", ".pdf"} <= {path.suffix for path in before if path.parent.name == "analysis"}
    out = run(40_000)
    assert [path for path in before if path.read_bytes() != before[path]] == []
    assert (out / "analysis/analysis.json").read_bytes() != before[snapshot / "analysis/analysis.json"]


def test_an_analysis_that_cant_be_printed_fails(tmp_path: Path) -> None:
    stats = write(tmp_path / "a.csv", [row({"d": 3, "p": 0.001}, 0.01)])
    with Path("/dev/full").open("w") as full:
        words = [PROGRAM, "analyze", stats, "--out", tmp_path / "plots"]
        done = subprocess.run(words, stdout=full, stderr=subprocess.PIPE, text=True, check=False)
    assert (done.returncode, "No space left" in done.stderr) == (1, True)


def file_rows(name: str, factor: float, noise: str) -> list[sinter.TaskStats]:
    return [
        row(
            {"user": "", "d": d, "r": 5, "file": name.format(d), "noise_id": f"{noise}{d}-5"},
            factor ** (-d / 2),
        )
        for d in (3, 5, 7)
    ]


@pytest.mark.parametrize("names", [("v1/d={}.stim", "v2/d={}.stim"), ("d{}/good.stim", "d{}/poor.stim")])
def test_two_sets_of_circuits_get_a_fit_each(tmp_path: Path, names: tuple[str, str]) -> None:
    rows = [*file_rows(names[0], 9, "a"), *file_rows(names[1], 16, "b")]
    fits = analyze(write(tmp_path / "a.csv", rows))["suppression"]
    assert sorted(fit["value"] for fit in fits) == pytest.approx([9, 16], rel=0.06)


def test_a_corrected_file_is_not_fitted_with_its_old_self(tmp_path: Path) -> None:
    rows = [*file_rows("d={}.stim", 9, "a"), file_rows("d={}.stim", 16, "b")[1]]
    summary = analyze(write(tmp_path / "a.csv", rows))
    assert summary["suppression"] == []
    assert any("different circuits" in each["reason"] for each in summary["unsupported"])


@pytest.mark.parametrize(("key", "fits"), [("p_bulk", 0), ("qubits", 1)])
def test_a_threshold_joins_no_two_noises_and_names_what_else_differs(
    tmp_path: Path, key: str, fits: int
) -> None:
    rows = [row({"d": d, "p": p, key: d**2}, law(d, p)) for d in (5, 9) for p in (0.008, 0.009, 0.011, 0.012)]
    thresholds = analyze(write(tmp_path / "a.csv", rows))["thresholds"]
    assert len(thresholds) == fits
    assert all(f"{key} from 25 to 81" in fit["of"] for fit in thresholds)


def test_points_that_say_nothing_change_no_fit(tmp_path: Path) -> None:
    rows = [row({"d": d}, rate) for d, rate in ((3, 0.03), (5, 0.0088), (7, 0.003))]
    (before,) = analyze(write(tmp_path / "a.csv", rows))["suppression"]
    silent = [row({"d": d}, 0, shots=100) for d in range(31, 99, 2)]
    (after,) = analyze(write(tmp_path / "b.csv", rows + silent))["suppression"]
    assert before["poor_fit"]
    assert after["poor_fit"]
    assert (after["low"], after["high"]) == pytest.approx((before["low"], before["high"]))


def test_two_decoders_of_one_file_have_one_distance(tmp_path: Path) -> None:
    rows = []
    for d in (3, 5):
        metadata = {"d": d, "modules": "2x1", "basis": "X", "rounds": 5}
        rows += [row({**metadata, "user": "", "file": f"{d}.stim"}, 0.1**d), row(metadata, 0.1**d, "theirs")]
    fits = analyze(write(tmp_path / "a.csv", rows))["suppression"]
    assert [fit["code_distances"] for fit in fits] == [[3, 5], [3, 5]]


def test_a_second_kind_of_shot_length_removes_no_fit(tmp_path: Path) -> None:
    def fits(*lengths: str) -> set[str]:
        settings = {(d, 15 if length == "15" else 3 * d) for d in (5, 9, 13) for length in lengths}
        rows = [
            row({"d": d, "p": p, "rounds": rounds}, law(d, p))
            for d, rounds in sorted(settings)
            for p in (0.008, 0.009, 0.011, 0.012)
        ]
        summary = analyze(write(tmp_path / "a.csv", rows))
        return {f"{fit['of']} {fit['value']:.6f}" for fit in summary["thresholds"] + summary["suppression"]}

    assert len(both := fits("3d", "15")) == 10
    assert both == fits("3d") | fits("15")


def test_one_files_points_have_labels_of_their_own(tmp_path: Path) -> None:
    rows = [
        row({"file": "m.stim", "noise_id": noise, "core": core}, 0.01).with_edits(
            custom_counts=Counter(C3=990000, E3=10000)
        )
        for noise, core in (("a-5", 2), ("a-5", 50), ("b-5", 50))
    ]
    assert len({each["of"] for each in analyze(write(tmp_path / "a.csv", rows))["discards"]}) == 3
