"""Fits recover known laws, and say when they can't."""

import json
import shutil
from collections.abc import Callable, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import sinter
from matplotlib.figure import Figure
from scipy.stats import binom

from harness import seamgrid
from seamgrid._analysis_plots import _draw_slopes
from seamgrid._fits import fit_threshold
from seamgrid._points import Point
from seamgrid.analysis import Analysis
from seamgrid.circuits import modular_memory
from sweeping import SMALL, Sweep

THRESHOLD = 0.0107
NOISES = (0.006, 0.008, 0.009, 0.0105, 0.012, 0.014)
Law = Callable[[int, float], float]


def power_law(d: int, p: float) -> float:
    """Flips cancel in pairs, and their number in a shot is a power of the noise."""
    return float(1 - np.exp(-0.3 * (p / THRESHOLD) ** ((d + 1) / 2))) / 2


def scaling_law(d: int, p: float) -> float:
    return 0.25 * (1 + float(np.tanh(45 * (p - THRESHOLD) * d ** (2 / 3) - 0.6)))


def drawn(law: Law, shots: int, seed: int, noises: Sequence[float] = NOISES, **more: object) -> list[Point]:
    random = np.random.default_rng(seed)
    return [
        Point("x", {"d": d, "p": p, "rounds": 100, **more}, shots, int(random.binomial(shots, law(d, p))))
        for d in (5, 9, 13)
        for p in noises
    ]


@pytest.mark.parametrize(("law", "shots"), [(power_law, 3000), (power_law, 10**6), (scaling_law, 10**5)])
def test_the_thresholds_interval_covers_the_truth_about_95_times_in_100(law: Law, shots: int) -> None:
    found = [fit for seed in range(150) for fit in Analysis(drawn(law, shots, seed)).summary()["thresholds"]]
    assert len(found) == 150
    assert 135 <= sum(fit["low"] < THRESHOLD < fit["high"] for fit in found) <= 149


@pytest.mark.parametrize(("at_threshold", "shots"), [(0.1, 10**5), (0.05, 10**6), (0.05, 10**7)])
def test_the_thresholds_interval_covers_a_law_that_no_polynomial_fits(
    at_threshold: float, shots: int
) -> None:
    def cut_off(d: int, p: float) -> float:
        return min(0.5, at_threshold * float((p / THRESHOLD) ** ((d + 1) / 2)))

    noises = np.linspace(0.007, 0.013, 7).tolist()
    fits = [fit_threshold(drawn(cut_off, shots, seed, noises), "p").noise for seed in range(150)]
    assert sum(fit.low < THRESHOLD < fit.high for fit in fits) >= 140


def test_rows_that_state_no_rounds_cost_the_others_no_fit() -> None:
    theirs = [
        replace(p, metadata={"d": p.metadata["d"], "p": p.metadata["p"]}) for p in drawn(power_law, 10**5, 1)
    ]
    ours = [replace(p, decoder="y", metadata={**p.metadata, "rounds": 3 * p.metadata["d"]}) for p in theirs]
    alone = [Analysis(points).summary() for points in (theirs, ours)]
    together = Analysis(theirs + ours).summary()
    for kind, count in (("thresholds", 2), ("suppression", 2 * len(NOISES))):
        fits = {fit["of"]: fit for fit in together[kind]}
        assert len(fits) == count
        assert fits == {fit["of"]: fit for summary in alone for fit in summary[kind]}


@pytest.mark.parametrize("shots", [30000, 10**8])
def test_the_intervals_of_lambda_and_its_projections_cover_the_truth(shots: int) -> None:
    factor = THRESHOLD / 0.004
    covered = np.zeros(3)
    for seed in range(300):
        (fit,) = Analysis(drawn(power_law, shots, seed, [0.004])).summary()["suppression"]
        rate, needed = fit["projected_rates"][-1], fit["needed_distances"][-1]
        true_rate = 0.0015 * factor ** -((rate["code_distance"] + 1) / 2)
        true_distance = 2 * np.log(0.0015 / 1e-12) / np.log(factor) - 1
        truths = ((fit, factor), (rate, true_rate), (needed, true_distance))
        covered += [figure["low"] < truth < figure["high"] for figure, truth in truths]
    assert 276 <= covered[0] <= 298
    assert min(covered[1:]) >= 285, "projections also cover other laws, so they may cover this one always"


@pytest.mark.parametrize(("modules", "basis"), [((2, 1), "Z"), ((2, 1), "X"), ((1, 2), "Z"), ((2, 2), "Z")])
def test_lambda_is_for_the_codes_distance(modules: tuple[int, int], basis: str) -> None:
    circuit = modular_memory(distance=3, modules=modules, rounds=3, p_bulk=0.001, basis=basis)
    across = len(circuit.shortest_graphlike_error()) / 3
    points = drawn(power_law, 10**9, 1, [0.004], modules="{}x{}".format(*modules), basis=basis)
    (fit,) = Analysis(points).summary()["suppression"]
    assert fit["code_distances"] == [across * d for d in (5, 9, 13)]
    assert fit["value"] == pytest.approx((THRESHOLD / 0.004) ** (1 / across), rel=0.01)


@pytest.mark.parametrize(
    ("points", "reason"),
    [
        (drawn(power_law, 10**5, 1, NOISES[:3]), "try higher noise"),
        (drawn(power_law, 10**5, 1, NOISES[-2:]), "try lower noise"),
        (drawn(power_law, 12, 1), "it takes two distances"),
        (drawn(lambda d, p: 0.5, 10**5, 1), "unsaturated"),
        ([Point("x", {"p": 0.1}, 1000, 10)], "a distance `d`"),
    ],
)
def test_it_says_why_there_is_no_threshold(points: list[Point], reason: str) -> None:
    summary = Analysis(points).summary()
    assert summary["thresholds"] == []
    assert reason in summary["unsupported"][0]["reason"]


def test_nothing_is_projected_where_only_longer_shots_make_the_rate_per_round_fall() -> None:
    (fit,) = Analysis([Point("x", {"d": d, "rounds": 3 * d}, 10**6, 10**5) for d in (5, 9)]).summary()[
        "suppression"
    ]
    assert fit["low"] > 1
    assert fit["projected_rates"] == fit["needed_distances"] == []
    assert (fit["below_threshold"], fit["why_no_projection"]) == (False, "not surely below threshold")


def majority_vote(d: int) -> float:
    return float(binom.sf(d // 2, d, 0.15))


def along_a_seam(d: int) -> float:
    """Per round. It matches sweeps of a 10% seam from d = 5 to 35."""
    return float(0.075 * d**-0.85 * np.exp(-0.12 * d))


def counted(rate: Callable[[int], float], distances: Sequence[int], seed: int, **more: object) -> list[Point]:
    """Shots of one round, each point with about 2,000 errors."""
    random = np.random.default_rng(seed)
    shots = {d: round(2000 / rate(d)) for d in distances}
    return [
        Point("x", {"d": d, "rounds": 1, **more}, n, int(random.binomial(n, rate(d))))
        for d, n in shots.items()
    ]


@pytest.mark.parametrize("rate", [majority_vote, along_a_seam, lambda d: 0.01 * d**0.5 * 3 ** (-d / 2)])
@pytest.mark.parametrize("distances", [(9, 15), (7, 11, 15), (3, 5, 7, 9, 21)])
def test_projections_cover_laws_that_bend(rate: Callable[[int], float], distances: Sequence[int]) -> None:
    needed = next(d for d in range(1, 999, 2) if rate(d) < 1e-12)
    covered = 0
    for seed in range(40):
        (fit,) = Analysis(counted(rate, distances, seed)).summary()["suppression"]
        covered += any(
            each["low"] < needed and needed - 2 < each["high"] < 3 * needed
            for each in fit["needed_distances"][-1:]
        ) and all(each["low"] < rate(each["code_distance"]) < each["high"] for each in fit["projected_rates"])
    assert covered >= 38


def test_a_projection_from_real_sweeps_covers_a_larger_distance(tmp_path: Path) -> None:
    def analyzed(name: str, **keys: object) -> Any:
        sweep = Sweep(
            tmp_path / name, {"p_bulk": 0.001, "p_seam": 0.08, "rounds_per_shot": "3d", **keys}, seed=1
        )
        sweep.run(None)
        return json.loads(seamgrid("analyze", sweep.out, "--json").stdout)

    (fit,) = analyzed("small", distance=[3, 7], max_errors=3000)["suppression"]
    projected = fit["projected_rates"][-1]
    (point,) = analyzed("large", distance=projected["code_distance"], max_errors=40)["points"]
    assert projected["low"] < point["per_round"]["value"] < projected["high"]


@pytest.mark.parametrize(
    ("rate", "distances", "reason"),
    [
        (lambda d: 1e-5 + 0.1 * 4 ** (-d / 2), (7, 13, 19), "no one law"),
        (lambda d: 0.05 * d**-1.3, (5, 9, 13), "too near threshold"),
        (along_a_seam, (8, 9), "too few distances"),
    ],
)
def test_it_says_why_nothing_is_projected(
    rate: Callable[[int], float], distances: Sequence[int], reason: str
) -> None:
    (fit,) = Analysis(counted(rate, distances, 1)).summary()["suppression"]
    assert (fit["projected_rates"], fit["needed_distances"], fit["why_no_projection"]) == ([], [], reason)


def test_odd_and_even_modules_are_projected_apart() -> None:
    def rate(d: int) -> float:
        return along_a_seam(2 * d) * (1 if d % 2 else 3)

    (fit,) = Analysis(counted(rate, range(4, 10), 1, modules="2x2")).summary()["suppression"]
    assert [each["code_distance"] for each in fit["projected_rates"]] == [30, 38, 54]
    assert all(
        each["low"] < rate(each["code_distance"] // 2) < each["high"] for each in fit["projected_rates"]
    )


def test_a_plot_ends_near_its_points_however_far_its_lines_fall() -> None:
    points = [Point("x", {"d": d}, 10**6, errors) for d, errors in ((3, 10000), (5, 100), (51, 0))]
    axes = Figure().subplots()
    _draw_slopes(axes, Analysis(points).against_distance[0])
    assert 1e-7 < axes.get_ylim()[0] < 4e-6


def test_metadata_that_is_infinite_is_no_axis(tmp_path: Path) -> None:
    points = [Point("x", {"d": 3, "p": 0.1}, 1000, 10), Point("y", {"d": 3, "bias": float("inf")}, 7, 0)]
    Analysis(points).save(tmp_path)
    assert (tmp_path / "against_noise.png").exists()


def test_curves_that_cross_at_no_one_place_are_a_poor_fit() -> None:
    (fit,) = Analysis(drawn(lambda d, p: power_law(d, p) * (1.2 if d == 9 else 1), 10**6, 1)).summary()[
        "thresholds"
    ]
    assert fit["poor_fit"]


def test_one_command_ends_in_a_threshold_and_lambda(tmp_path: Path, cluster_file: Path) -> None:
    stream = {"distance": [3, 7], "p_bulk": 0.001, "p_seam": [0.04, 0.09, 0.14, 0.2], "rounds_per_shot": "1d"}
    sweep = Sweep(tmp_path, {**stream, "max_shots": 20000}, seed=1)
    sweep.run(None, "--cluster", cluster_file)
    assert "threshold (95% interval)" in sweep.printed
    assert "Λ (95% interval)" in sweep.printed
    summary = json.loads(seamgrid("analyze", sweep.out, "--x", "p_seam", "--json").stdout)
    (threshold,) = summary["thresholds"]
    assert 0.07 < threshold["low"] < threshold["value"] < threshold["high"] < 0.2
    for name in ("against_noise", "against_distance"):
        assert (sweep.out / "analysis" / f"{name}.pdf").read_bytes().startswith(b"%PDF")
    assert "their keys are" in seamgrid("analyze", sweep.out, "--x", "q", check=False).stderr


def test_users_are_added_up_and_shared_noise_is_refused(tmp_path: Path, cluster_file: Path) -> None:
    def run(name: str, user: str, seed: int) -> Path:
        sweep = Sweep(tmp_path / name, {**SMALL, "user": user, "max_shots": 100 + len(name)}, seed=seed)
        sweep.run(None, "--cluster", cluster_file)
        return sweep.out

    ada, bob, same_seed = run("a", "ada", 1), run("bb", "bob", 1), run("ccc", "ada", 1)
    theirs = sinter.TaskStats("abc", "pymatching", {"d": 3, "note": "$\x1b[2J"}, shots=500, errors=7)
    (tmp_path / "theirs.csv").write_text(f"\ufeff{sinter.CSV_HEADER}\r\n{theirs.to_csv_line()}\r\n")
    summary = json.loads(seamgrid("analyze", ada, bob, "theirs.csv", "--json", cwd=tmp_path).stdout)
    assert [(point["metadata"].get("user"), point["shots"]) for point in summary["points"]] == [
        (None, 500),
        ("ada+bob", 203),
    ]
    assert "\x1b" not in seamgrid("analyze", "theirs.csv", cwd=tmp_path).stdout

    shutil.copy(ada / "stats.csv", tmp_path / "copy.csv")
    (tmp_path / "junk.csv").write_text("a,b\n1,2\n")
    for other, complaint in (
        (same_seed, "share noise"),
        ("copy.csv", "is a copy"),
        ("junk.csv", "junk.csv has no results"),
        ("gone", "gone"),
    ):
        refused = seamgrid("analyze", ada, other, check=False, cwd=tmp_path)
        assert refused.returncode == 1
        assert complaint in refused.stderr
        assert "Traceback" not in refused.stderr


def test_a_directory_without_results_is_told_what_analyze_takes(tmp_path: Path) -> None:
    refusal = seamgrid("analyze", ".", cwd=tmp_path, check=False)
    assert refusal.returncode == 1
    assert f"there is no {tmp_path}/stats.csv; give a sweep's --out directory" in refusal.stderr
