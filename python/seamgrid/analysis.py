"""Fits and plots sweeps' results. `seamgrid analyze` runs this, and docs/analysis.md describes it."""

import argparse
import json
import os
import sys
from collections.abc import Iterable, Sequence
from dataclasses import asdict
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, TypeAlias

import sinter

from seamgrid._analysis_text import fits_text, points_text
from seamgrid._curves import (
    ROUNDS_KEYS,
    Panel,
    across_distances,
    beside_each_other,
    families,
    panels,
    swept_key,
)
from seamgrid._discards import Cut, cuts_of, discard_panels, named_points
from seamgrid._fits import Suppression, Threshold, Unsupported, fit_suppression, fit_threshold
from seamgrid._fitted_panel import FittedPanel
from seamgrid._merge import read_points
from seamgrid._points import Interval, Point, is_numeric, sort_key, values_of
from seamgrid._projection import IF_NO_FLOOR, TARGET_RATES, interpolate, project

if TYPE_CHECKING:
    from matplotlib.figure import Figure

__all__ = ["Analysis", "analyze"]

Results: TypeAlias = sinter.TaskStats | str | os.PathLike[str]

_FURTHER = (1.5, 2, 3)  # Times the largest distance that was measured.
_LINES_AFTER_A_SWEEP = 20


class Analysis:
    """The fits of some results, from `seamgrid.analyze`."""

    def __init__(self, points: Sequence[Point], x: str | None = None) -> None:
        self.points = points = beside_each_other(points)
        self.against_noise: list[FittedPanel[Threshold]] = []
        self.against_distance: list[FittedPanel[Suppression]] = []
        self.against_discards: list[Panel] = []
        counted = families(point for point in points if point.rate.flag != "endless")
        if x is not None and not any(is_numeric(family, x) for family in counted):
            keys = sorted({key for point in points for key in point.settings})
            raise ValueError(f"no points have a number under the key {x}; their keys are {', '.join(keys)}")
        for family in counted:
            key = x if x is not None and is_numeric(family, x) else swept_key(family)
            if with_gaps := [
                point for point in family if point.gap_counts and not point.has_uncorrected_shots
            ]:
                self.against_discards += discard_panels(with_gaps, key)
            has_distances = is_numeric(family, "d") and min(values_of(family, "d")) > 0
            for panel in panels(family, key) if key != "d" else ():
                self.against_noise.append(crossings := FittedPanel[Threshold](panel))
                if has_distances and is_numeric(family, key) and key not in ROUNDS_KEYS:
                    crossings.fit_each(across_distances(panel), partial(fit_threshold, key=key))
            for panel in panels(family, "d") if has_distances and len(values_of(family, "d")) > 1 else ():
                self.against_distance.append(slopes := FittedPanel[Suppression](panel))
                slopes.fit_each(panel.curves, fit_suppression)

    def summary(self) -> dict[str, Any]:
        """What `seamgrid analyze --json` prints."""
        unsupported = [
            {"fit": kind, "of": fitted.name(label), "reason": reason}
            for kind, group in (("threshold", self.against_noise), ("suppression", self.against_distance))
            for fitted in group
            for label, reason in fitted.unsupported.items()
        ]
        if not any(fitted.fits or fitted.unsupported for fitted in self.against_noise):
            reason = "it takes a distance `d` and a noise in the metadata, and several values of each"
            unsupported.append({"fit": "threshold", "of": "any points", "reason": reason})
        return {
            "version": 1,
            "thresholds": [
                {"of": fitted.name(label), "x": fitted.panel.x, **asdict(fit.noise), **_basis_of(fit)}
                for fitted in self.against_noise
                for label, fit in fitted.fits.items()
            ],
            "suppression": [
                {
                    "of": fitted.name(label),
                    "per": fit.unit,
                    **asdict(fit.law.factor),
                    "below_threshold": fit.is_below_threshold,
                    **_basis_of(fit),
                    **_projection(fit),
                }
                for fitted in self.against_distance
                for label, fit in fitted.fits.items()
            ],
            "unsupported": unsupported,
            "discards": [
                {
                    "of": ", ".join(filter(None, (panel.title, name))),
                    "cuts": [_cut_summary(cut) for cut in cuts_of(point)],
                }
                for panel in self.against_discards
                for name, point in named_points(panel)
            ],
            "points": [_point_summary(point) for point in sorted(self.points, key=_reading_order)],
        }

    def plot(self, against: Literal["noise", "distance", "discards"] = "noise") -> "Figure":
        """A Matplotlib figure, with a panel for each set of curves."""
        from seamgrid._analysis_plots import drawings, overview  # Fits needn't wait for Matplotlib to load.

        every = drawings(self.against_noise, self.against_distance, self.against_discards)
        if not every.get(against):
            raise ValueError(f"these points have no rates to draw against {against!r}")
        return overview(every[against])

    def save(self, out: str | os.PathLike[str], *, only_fits: bool = False) -> None:
        """Writes the command's files. `only_fits` leaves out the plots of curves without a fit."""
        from seamgrid._analysis_plots import drawings, save_figures
        from seamgrid.plots import unshared

        Path(out).mkdir(parents=True, exist_ok=True)
        unshared(Path(out, "analysis.json")).write_text(json.dumps(self.summary(), indent=1) + "\n")
        crossings = [fitted for fitted in self.against_noise if fitted.fits or not only_fits]
        slopes = [fitted for fitted in self.against_distance if fitted.fits or not only_fits]
        for against, group in drawings(crossings, slopes, self.against_discards).items():
            save_figures(Path(out, f"against_{against}"), group)

    def __str__(self) -> str:
        summary = self.summary()
        return "\n".join([*points_text(summary), *fits_text(summary)])


def analyze(
    stats: Results | Iterable[Results], *, x: str | None = None, trust_rounds: bool = False
) -> Analysis:
    """Fits as `seamgrid analyze` does, and draws nothing. Print the result for the command's tables.

    Raises ValueError if the results are damaged, or may have the same shots twice.

    Args:
        stats: `sinter.TaskStats`, sweeps' directories, or CSV files in sinter's format.
        x: The metadata's key for the noise. By default it is the number with the most values.
        trust_rounds: Give rates per round for `unchecked_rounds` too.
    """
    given = [stats] if isinstance(stats, sinter.TaskStats | str | os.PathLike) else list(stats)
    if not given:
        raise ValueError("there are no results to analyze")
    results = [each if isinstance(each, sinter.TaskStats) else Path(each) for each in given]
    return Analysis(read_points(results, trust_rounds=trust_rounds), x)


def _cut_summary(cut: Cut) -> dict[str, Any]:
    rate = cut.per_shot
    return {**asdict(cut), "per_shot": asdict(Interval(rate.value, rate.low, rate.high))}


def _basis_of(fit: Threshold | Suppression) -> dict[str, Any]:
    return {
        "code_distances": fit.distances,
        **asdict(fit.misfit),
        "poor_fit": fit.misfit.is_poor,
        "uses_estimates": fit.uses_estimates,
    }


def _projection(fit: Suppression) -> dict[str, Any]:
    measured = {rate: distance for rate in TARGET_RATES if (distance := interpolate(fit, rate))}
    try:
        projection = project(fit)
        rates = {d: projection.rate_at(d) for d in map(projection.further, _FURTHER)}
        needed = {rate: measured.get(rate) or projection.distance_for(rate) for rate in TARGET_RATES}
        why_not = None
    except Unsupported as reason:
        rates, needed, why_not = {}, measured, str(reason)
    return {
        "projected_rates": [
            {"code_distance": d, **asdict(rate), "caveat": IF_NO_FLOOR} for d, rate in rates.items()
        ],
        "needed_distances": [
            {
                "rate": rate,
                **asdict(distance),
                "measured": rate in measured,
                "caveat": None if rate in measured else IF_NO_FLOOR,
            }
            for rate, distance in needed.items()
        ],
        "why_no_projection": why_not,
    }


def _reading_order(point: Point) -> list[Any]:
    return [
        point.decoder,
        *map(sort_key, sorted(point.settings.items(), key=lambda item: item[0] in ("d", "rounds"))),
    ]


def _rate_summary(point: Point, unit: str) -> dict[str, float | None] | None:
    if not (rate := point.estimate(unit)):
        return None
    return asdict(rate) | ({"value": None} if point.has_only_a_range(unit) else {})


def _point_summary(point: Point) -> dict[str, Any]:
    return {
        "decoder": point.decoder,
        "metadata": point.metadata,
        "code_distance": point.code_distance if is_numeric([point], "d") else None,
        "estimator": point.estimator,
        "shots": point.shots,
        "errors": point.errors,
        "discards": point.discards,
        "flag": point.flag,
        **{f"per_{unit}": _rate_summary(point, unit) for unit in ("shot", "round")},
    }


def _after_sweep(out: Path) -> None:
    from seamgrid.plots import draw_sweep

    draw_sweep(out)
    analysis = analyze(out)
    summary = analysis.summary()
    had_fits = (out / "analysis/analysis.json").exists()
    if had_fits or summary["thresholds"] or summary["suppression"] or summary["discards"]:
        analysis.save(out / "analysis", only_fits=True)
        print("\n".join(fits_text(summary, _LINES_AFTER_A_SWEEP)))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m seamgrid.analysis", description=__doc__)
    parser.add_argument("results", type=Path, nargs="+")
    parser.add_argument("--x")
    parser.add_argument("--json", action="store_true")
    parser.add_argument("--trust_rounds", action="store_true")
    parser.add_argument("--out", type=Path)
    parser.add_argument(
        "--after_sweep", action="store_true", help="draw its plots too, and print only the fits"
    )
    arguments = parser.parse_args()
    first, *others = arguments.results
    try:
        if arguments.after_sweep:
            return _after_sweep(first)
        analysis = analyze(arguments.results, x=arguments.x, trust_rounds=arguments.trust_rounds)
        is_own = first.is_dir() and not others and os.access(first, os.W_OK)
        out = arguments.out or (first if is_own else Path()) / "analysis"
        if arguments.out or not arguments.json:
            analysis.save(out)
    except (OSError, ValueError) as error:
        sys.exit(str(error))
    if arguments.json:
        print(json.dumps(analysis.summary(), indent=1))
    else:
        print(f"{analysis}\n\nThe plots and all figures are in {out}.")


if __name__ == "__main__":
    main()
