"""`analyze` claims no more than its rows show."""

import json
import math
import re
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import replace
from itertools import pairwise
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import numpy as np
import pytest
import sinter
import stim
from matplotlib.figure import Figure
from scipy.optimize import brentq

from floquet import floquet
from harness import seamgrid
from results.test_analysis import NOISES, THRESHOLD, along_a_seam, counted, drawn, power_law
from results.test_analysis_identity import law, row, write
from seamgrid import _core
from seamgrid._history import History
from seamgrid._merge import read_points
from seamgrid._points import Point, is_numeric
from seamgrid.analysis import Analysis
from seamgrid.plots import draw_panel
from sweeping import Sweep

FILE = {"user": "", "file": "a.stim", "noise_id": "0123456789ab-11"}


def summary_of(*sources: Path) -> Any:
    return Analysis(read_points(sources)).summary()


@pytest.mark.parametrize("sets", [(1, 1, 0), (0, 0, 1), (1, 1, 1), (3, 1, 1)])
def test_a_row_without_observables_gets_an_interval_for_any_way_that_they_fail(
    tmp_path: Path, sets: Sequence[int]
) -> None:
    """`sets` are the odds of a round's flipping the first observable, the second, and both."""
    per_round, rounds, shots = 0.005, 100, 10**8
    step = [1 - per_round, *(per_round * each / sum(sets) for each in sets)]
    chances = np.linalg.matrix_power([[step[a ^ b] for a in range(4)] for b in range(4)], rounds)[0]
    first, second, both = (round(shots * chance) for chance in chances[1:])
    metadata = {"d": 3, "rounds": rounds}
    theirs = row(metadata, (first + second + both) / shots, "theirs", shots)
    ours = theirs.with_edits(
        strong_id="a",
        decoder="ours",
        json_metadata={**metadata, **FILE, "observables": 2},
        custom_counts=Counter(L0=first + both, L1=second + both),
    )
    masks = Counter(
        {f"obs_mistake_mask={mask}": n for mask, n in (("E_", first), ("_E", second), ("EE", both))}
    )
    with_masks = theirs.with_edits(strong_id="b", decoder="with masks", custom_counts=masks)
    exact, wide, by_masks = (
        point["per_round"]
        for point in summary_of(write(tmp_path / "a.csv", [ours, theirs, with_masks]))["points"]
    )
    (alone,) = summary_of(write(tmp_path / "b.csv", [theirs]))["points"]
    assert alone["per_round"]["low"] < per_round < alone["per_round"]["high"]
    assert exact == by_masks
    assert exact["value"] == pytest.approx(per_round, rel=1e-3)
    assert wide["low"] < per_round < wide["high"] < 1.4 * wide["low"]


def test_masks_of_only_some_errors_lower_no_rate(tmp_path: Path) -> None:
    masks = Counter({"obs_mistake_mask=E": 2600})
    row = sinter.TaskStats("a", "x", {"rounds": 10}, shots=100_000, errors=26_000, custom_counts=masks)
    (point,) = summary_of(write(tmp_path / "a.csv", [row]))["points"]
    assert point["per_round"]["value"] == pytest.approx((1 - 0.48**0.1) / 2)


def test_uncorrected_shots_give_no_rate_and_postselected_ones_count_as_discarded(tmp_path: Path) -> None:
    def summary(**more: object) -> Any:
        counts = Counter(C0=90, E0=10, C9=150)
        stats = sinter.TaskStats(
            "a", "x", FILE | more, shots=1000, errors=10, discards=750, custom_counts=counts
        )
        return summary_of(write(tmp_path / "a.csv", [stats]))

    uncorrected = summary(decoder_dem=True)
    (point,) = uncorrected["points"]
    assert (point["flag"], point["per_shot"], uncorrected["discards"]) == ("uncorrected shots", None, [])
    postselected = summary(postselected=True)
    assert postselected["points"][0]["discards"] == 750
    assert [cut["discarded"] for cut in postselected["discards"][0]["cuts"]] == pytest.approx([0.75, 0.85])
    assert seamgrid("analyze", "a.csv", cwd=tmp_path).stdout.count("4.00e-02 at 75.0%") == 4


@pytest.mark.parametrize(
    "distances", [(9, 17), (5, 9, 17), (7, 9, 17), (9, 13, 15), (5, 9, 17, 21), (7, 9, 11)]
)
def test_a_measured_distance_covers_the_truth_above_any_floor(distances: Sequence[int]) -> None:
    def rate(d: float, floor: float) -> float:
        return floor + 0.04 * math.pow(0.012, d / 2) / math.sqrt(d)

    random = np.random.default_rng(1)
    covered = []
    for _ in range(100):
        floor, errors = (
            random.uniform(0, 9e-13) * random.choice([0, 0.001, 0.1, 1, 1]),
            random.choice([30, 100, 1000]),
        )
        shots = {d: min(round(errors / rate(d, floor) / 10**6), 2**62) for d in distances}
        points = [
            Point(
                "x",
                {"d": d, "rounds": 10**6},
                n,
                int(random.binomial(n, -math.expm1(-2e6 * rate(d, floor)) / 2)),
            )
            for d, n in shots.items()
        ]
        truth = brentq(lambda d, floor: rate(d, floor) / 1e-12 - 1, 3, 99, args=(floor,))
        (fit,) = Analysis(points).summary()["suppression"]
        covered += [
            each["low"] < truth < each["high"]
            for each in fit["needed_distances"]
            if each["measured"] and each["rate"] == 1e-12
        ]
    assert len(covered) >= 70
    assert np.mean(covered) >= 0.93


def test_a_measured_distance_is_narrow_where_a_third_bears_it_out() -> None:
    (fit,) = Analysis(counted(along_a_seam, (51, 71, 91), 1)).summary()["suppression"]
    needed = fit["needed_distances"][0]
    assert needed["measured"]
    assert 63 < needed["low"] < needed["high"] < 65


def test_distance_two_is_in_no_projection() -> None:
    def rates(*distances: int) -> Any:
        points = [
            Point("x", {"d": d, "rounds": 1}, 10**6, round(10**5 / 2**d * (2 if d == 2 else 1)))
            for d in distances
        ]
        return Analysis(points).summary()["suppression"][0]["projected_rates"]

    assert rates(2, 4) == []
    assert rates(2, 4, 6) == rates(4, 6) != []


@pytest.mark.parametrize(
    ("steps", "is_joined"),
    [
        ((3, 10, 21), False),
        ((3, 6, 7), False),
        ((1, 3, 5), False),
        ((11, 11, 22), False),
        ((22, 11, 4), False),
        ((4, 6, 8), False),
        ((3, 5, 7), True),
        ((10, 16, 22), False),
        ((9, 15, 21), True),
        ((5, 8, 11), True),
        ((9, 9, 9), True),
        ((9, 9, 0), False),
        ((0, 0, 0), False),
    ],
)
def test_files_without_stated_rounds_are_joined_by_their_measured_lengths(
    steps: Sequence[int], is_joined: bool
) -> None:
    """0 steps are a length that no run has measured."""
    analysis = Analysis(
        [
            Point(
                "x",
                {**FILE, "d": d, "file": f"{d}.dem"},
                10**6,
                10**5 // d**3,
                history=History(steps=length),
            )
            for d, length in zip((3, 5, 7), steps, strict=True)
        ]
    )
    assert len(analysis.summary()["suppression"]) == is_joined
    assert (
        any("state their rounds" in each["reason"] for each in analysis.summary()["unsupported"]) != is_joined
    )
    draw_panel(axes := Figure().subplots(), analysis.against_distance[0].panel, "shot")
    assert any(line.get_linestyle() == "-" for line in axes.lines) == is_joined


def one_layer_of_noise(d: int) -> stim.Circuit:
    qubits = " ".join(map(str, range(d)))
    checks = "".join(f"DETECTOR({i}, 0) rec[{i - d}] rec[{i + 1 - d}]\n" for i in range(d - 1))
    return stim.Circuit(f"X_ERROR(0.2) {qubits}\nM {qubits}\n{checks}OBSERVABLE_INCLUDE(0) rec[-1]")


def with_a_perfect_round(d: int) -> stim.Circuit:
    circuit = without_coordinates(d, d + 1).flattened()
    end = [i for i, step in enumerate(circuit) if step.name == "MR"][d - 1] + 1
    return circuit[:end] + circuit[end:].without_noise()


def without_coordinates(d: int, rounds: int) -> stim.Circuit:
    circuit = stim.Circuit.generated(
        "repetition_code:memory", distance=d, rounds=rounds, before_round_data_depolarization=0.15
    )
    return stim.Circuit(re.sub(r"DETECTOR\(.*\)", "DETECTOR", str(circuit)))


@pytest.mark.parametrize(
    ("make", "is_joined"),
    [
        (lambda d: floquet(d, d // 3, 0.005, 1), True),
        (lambda d: floquet(d, d // 3 + 1, 0.005, 1), False),
        (lambda d: without_coordinates(d, 4), True),
        (one_layer_of_noise, True),
        (with_a_perfect_round, True),
        (lambda d: without_coordinates(d, d), True),
        (lambda d: without_coordinates(d, d + 1), False),
        (lambda d: without_coordinates(d, 4 + d % 2), False),
    ],
)
def test_circuits_are_joined_by_their_own_rounds_and_not_their_models_layers(
    tmp_path: Path, make: Callable[[int], stim.Circuit], is_joined: bool
) -> None:
    for d in (6, 9, 12):
        make(d).to_file(tmp_path / f"d={d}.stim")
    sweep = Sweep(tmp_path, {"circuit": "*.stim", "metadata": "auto", "max_errors": 20}, seed=1)
    sweep.run(None, "--plots=false")
    summary = summary_of(sweep.out)
    assert len(summary["suppression"]) == is_joined != ("neither one length" in str(summary["unsupported"]))


@pytest.mark.parametrize(
    ("key", "values", "is_joined"),
    [
        ("r", (5, 10, 30), False),
        ("r", (5, 30), False),
        ("r", (9, 15, 21), True),
        ("r", (10, 10, 10), True),
        ("q", (17, 49), True),
        ("qubits", (17, 49, 97), True),
    ],
)
def test_sizes_may_follow_the_distance_and_lengths_only_in_proportion(
    key: str, values: Sequence[int], is_joined: bool
) -> None:
    points = [
        Point("x", {"d": d, "p": p, key: value}, 10**6, round(10**6 * law(d, p)))
        for d, value in zip((3, 5, 7), values, strict=False)
        for p in (0.008, 0.009, 0.011, 0.012)
    ]
    summary = Analysis(points).summary()
    assert (len(summary["thresholds"]), len(summary["suppression"])) == ((1, 4) if is_joined else (0, 0))


def test_each_key_is_looked_at_only_a_few_times(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("seamgrid._curves.is_numeric", looks := Mock(wraps=is_numeric))
    Analysis([Point("x", {"d": 3} | {f"T{i}": 1 for i in range(200)}, 100, 10)])
    assert looks.call_count < 30 * 200


def test_spaces_after_commas_change_no_name(tmp_path: Path) -> None:
    header = "shots,errors,discards,seconds,decoder,strong_id,json_metadata"
    (tmp_path / "a.csv").write_text(f"{header}\n10,1,0,1,x,a,null\n20, 1, 0, 1, x, a, null\n")
    assert [(point.decoder, point.shots) for point in read_points([tmp_path / "a.csv"])] == [("x", 30)]


@pytest.mark.parametrize("key", ["fidelity", "T1"])
def test_a_threshold_is_found_along_a_key_that_falls(key: str) -> None:
    def of(p: float) -> float:
        return 1 - p if key == "fidelity" else 1 / p

    def summary(seed: int, noises: Sequence[float]) -> Any:
        points = drawn(power_law, 10**4, seed, noises)
        return Analysis(
            [replace(p, metadata={"d": p.metadata["d"], key: of(p.metadata["p"])}) for p in points]
        ).summary()

    fits = [fit for seed in range(40) for fit in summary(seed, NOISES)["thresholds"]]
    assert sum(fit["low"] < of(THRESHOLD) < fit["high"] for fit in fits) >= 36
    assert "try higher noise" in summary(1, NOISES[:3])["unsupported"][0]["reason"]


@pytest.mark.parametrize("layouts", [("square", "hex"), (1, 2)])
def test_layouts_with_their_own_counts_of_qubits_get_the_fits_of_each_alone(
    layouts: Sequence[object],
) -> None:
    def fits(*sizes: int) -> set[str]:
        points = [
            Point(
                "x",
                {"layout": layouts[size], "d": d, "p": p, "qubits": d * (d + size), "gates": d**3 + size},
                10**6,
                round(10**6 * law(d, p * (1 + size / 20))),
            )
            for size in sizes
            for d in (3, 5, 7)
            for p in (0.008, 0.009, 0.011, 0.012)
        ]
        summary = Analysis(points).summary()
        return {f"{fit['of']} {fit['value']:.6f}" for fit in summary["thresholds"] + summary["suppression"]}

    assert len(both := fits(0, 1)) == 10
    assert both == fits(0) | fits(1)


def test_a_sweep_leaves_no_fits_of_older_circuits(tmp_path: Path) -> None:
    sweep = Sweep(
        tmp_path,
        {"dem": "*.dem", "metadata": "auto", "rounds_per_shot": 1, "trust_rounds": True, "max_shots": 10_000},
        seed=1,
    )
    for p, fits in ((0.1, 1), (0.15, 0)):
        for d in (3, 5):
            ends = ["L0", *(f"D{i}" for i in range(d - 1)), ""]
            (tmp_path / f"d={d}.dem").write_text(
                "\n".join(f"error({p}) {ends[i]} {ends[i + 1]}" for i in range(d))
            )
        sweep.run(None)
        assert len(json.loads((sweep.out / "analysis/analysis.json").read_text())["suppression"]) == fits
        assert len(list(sweep.out.glob("analysis/*.png"))) == fits
    assert "different circuits" in sweep.printed


def test_rows_of_one_id_join_under_the_name_that_says_most(tmp_path: Path) -> None:
    def points(*names: str) -> list[tuple[str, int]]:
        rows = [sinter.TaskStats("a", name, {"d": 3}, shots=10 + i) for i, name in enumerate(names)]
        return [(point.decoder, point.shots) for point in read_points([write(tmp_path / "a.csv", rows)])]

    assert points("seamgrid-plain-2", "seamgrid-plain-4") == [("seamgrid-plain-4", 21)]
    assert points("seamgrid-plain-4", "seamgrid-plain-2-123abc") == [("seamgrid-plain-4-123abc", 21)]
    with pytest.raises(ValueError, match="differ in their decoder"):
        points("seamgrid-plain-2", "seamgrid-correlated-2")


def test_users_points_of_one_file_with_other_models_stay_apart(tmp_path: Path) -> None:
    sweeps = [
        Sweep(tmp_path / user, {"dem": "../a.dem", "user": user, "max_shots": 100}) for user in ("ada", "bob")
    ]
    (tmp_path / "a.dem").write_text("error(0.1) D0 L0\nerror(0.2) D0")
    for sweep in sweeps:
        sweep.run(None, "--plots=false")
    ada, bob = sweeps
    assert len(read_points([ada.out, write(tmp_path / "bob.csv", bob.stats())])) == 1
    # As an earlier release would have written it, which built another model of that file.
    (point,) = json.loads((bob.out / "tallies.json").read_text())["points"].values()
    experiment = json.dumps(json.loads(point["experiment"]) | {"model": "another"})
    older = bob.stats()[0].with_edits(strong_id=_core.strong_id(experiment, json.dumps(point["metadata"])))
    assert len(read_points([ada.out, write(tmp_path / "bob.csv", [older])])) == 2


def test_a_row_may_have_the_labels_of_many_runs(tmp_path: Path) -> None:
    labels = Counter({f"run:{10**15 + run}.1:0-10": 10 for run in range(6000)})
    stats = sinter.TaskStats("a", "x", {}, shots=60_000, custom_counts=labels)
    assert read_points([write(tmp_path / "a.csv", [stats])])[0].shots == 60_000


def table_of(folder: Path, rows: Sequence[sinter.TaskStats]) -> str:
    return seamgrid("analyze", write(folder / "a.csv", rows), "--out", folder / "figures").stdout


@pytest.mark.parametrize(
    ("per_shot", "stated", "is_known"), [(0.3, {}, False), (0.3, {"observables": 1}, True), (1e-5, {}, True)]
)
def test_the_table_has_no_rate_per_round_that_rests_on_unknown_observables(
    tmp_path: Path, per_shot: float, stated: dict[str, int], is_known: bool
) -> None:
    table = table_of(tmp_path, [row({"d": 3, "rounds": 100, **stated}, per_shot, "theirs", 10**8)])
    rate = summary_of(tmp_path / "a.csv")["points"][0]["per_round"]
    interval = f"{rate['low']:.2e} to {rate['high']:.2e}"
    assert (rate["value"] is not None) == is_known
    assert not is_known or f"{rate['value']:.2e} ({interval})" in table
    assert (f"{interval} *" in table) == ("which observables failed" in table) == (not is_known)


def test_a_plot_has_no_marker_for_a_rate_that_is_only_a_range() -> None:
    points = [Point("x", {"d": d, "rounds": 100, "observables": 2}, 10**8, 10**8 // d) for d in (4, 5)]
    draw_panel(axes := Figure().subplots(), Analysis(points).against_distance[0].panel, "round")
    ends = {end for point in points if (rate := point.estimate("round")) for end in (rate.low, rate.high)}
    assert {y for line in axes.lines for y in line.get_ydata()} == ends != set()


def test_a_sweep_of_many_observables_that_fail_together_gives_a_range_that_covers(tmp_path: Path) -> None:
    sweep = Sweep(tmp_path, {"dem": "a.dem", "rounds_per_shot": 40, "max_shots": 20_000}, seed=1)
    every = " ".join(f"L{i}" for i in range(257))
    (tmp_path / "a.dem").write_text(
        "".join(f"error(0.01) {every}\nerror(0.01) D{t}\ndetector(0, {t}) D{t}\n" for t in range(40))
    )
    (point,) = sweep.run(None, "--plots=false")["points"]
    low, high = point["per_round_low"], point["per_round_high"]
    assert low < 0.01 < high
    assert point["per_round"] is None
    assert f"  {low:.2e} to {high:.2e}" in sweep.printed
    assert summary_of(sweep.out)["points"][0]["per_round"] == {"value": None, "low": low, "high": high}


@pytest.mark.parametrize("shown_by", ["nothing", "rounds", "r", "unchecked_rounds", "counts", "sinter"])
def test_files_get_a_fit_only_if_something_shows_their_lengths(tmp_path: Path, shown_by: str) -> None:
    rows = []
    for d in (3, 5, 7):
        metadata = {**FILE, "d": d, "file": f"d={d}.dem", "noise_id": f"{d:012}-11"}
        if shown_by == "sinter":
            metadata = {"d": d, "file": metadata["file"]}
        each = row(
            metadata | ({shown_by: 11} if shown_by == "r" or "rounds" in shown_by else {}), 0.1 ** (d / 2)
        )
        counts = Counter({f"length:{each.decoder}:0:11": each.shots} if shown_by == "counts" else {})
        rows.append(each.with_edits(custom_counts=counts))
    table = table_of(tmp_path, rows)
    assert ("Λ (95% interval)" in table) != ("state their rounds" in table) == (shown_by == "nothing")


def test_the_json_and_the_table_say_that_a_projection_sees_no_floor(tmp_path: Path) -> None:
    rows = [row({"d": d, "rounds": 1}, 0.1**d, "x", 10**12) for d in (3, 5, 7)]
    assert ", if no floor" in table_of(tmp_path, rows)
    (fit,) = summary_of(tmp_path / "a.csv")["suppression"]
    assert [each["caveat"] for each in fit["projected_rates"]] == ["if no floor"] * 3
    assert [each["caveat"] for each in fit["needed_distances"]] == [None, "if no floor", "if no floor"]


def test_unchecked_rounds_give_rates_per_round_only_if_they_are_trusted(tmp_path: Path) -> None:
    rows = [
        row({**FILE, "d": d, "rounds": None, "unchecked_rounds": rounds, "noise_id": f"{d}-{rounds}"}, 0.1**d)
        for d, rounds in ((3, 9), (5, 15), (5, 100))
    ]
    assert "--trust_rounds" in table_of(tmp_path, rows)
    summary = summary_of(tmp_path / "a.csv")
    assert [point["per_round"] for point in summary["points"]] == [None] * 3
    assert [(fit["per"], fit["of"]) for fit in summary["suppression"]] == [
        ("shot", f"unchecked_rounds = 3 d, {rows[0].decoder}")
    ]
    trusted = json.loads(seamgrid("analyze", "a.csv", "--json", "--trust_rounds", cwd=tmp_path).stdout)
    assert trusted["points"][0]["per_round"]["value"] == pytest.approx(0.001 / 9, rel=0.01)
    assert [fit["per"] for fit in trusted["suppression"]] == ["round"]


@pytest.mark.parametrize("rounds", [1, 2])
def test_models_without_coordinates_get_a_fit_only_if_each_is_one_chain(tmp_path: Path, rounds: int) -> None:
    for d in (3, 5, 9):
        chains = [["L0", *(f"D{t * (d - 1) + i}" for i in range(d - 1)), ""] for t in range(rounds)]
        errors = (f"error(0.2) {a} {b}" for chain in chains for a, b in pairwise(chain))
        (tmp_path / f"d={d}.dem").write_text("\n".join(errors))
    sweep = Sweep(tmp_path, {"dem": "*.dem", "metadata": "auto", "max_errors": 20}, seed=1)
    sweep.run(None, "--plots=false")
    assert len(summary_of(sweep.out)["suppression"]) == (rounds == 1)
