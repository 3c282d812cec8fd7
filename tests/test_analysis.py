"""Fits recover known laws, and say when they can't."""

import json
import shutil
from collections.abc import Callable, Sequence
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
import sinter

from harness import seamgrid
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
    assert all(276 <= count <= 298 for count in covered), covered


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
