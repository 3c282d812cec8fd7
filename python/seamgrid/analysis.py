"""Fits and plots sweeps' results. `seamgrid analyze` runs this, and docs/analysis.md describes it."""

import argparse
import json
import os
import sys
from collections.abc import Callable, Iterator, Sequence
from dataclasses import asdict, dataclass, field
from functools import partial
from pathlib import Path
from typing import Any, Generic, TypeVar

import numpy as np
from matplotlib import rc_context
from matplotlib.axes import Axes
from matplotlib.backends.backend_pdf import PdfPages
from matplotlib.ticker import MaxNLocator

from seamgrid import plots
from seamgrid._curves import (
    ROUNDS_KEYS,
    Panel,
    across_distances,
    beside_each_other,
    families,
    panels,
    rivals,
    swept_key,
    why_apart,
)
from seamgrid._discards import Cut, cuts_of, discard_panels, draw_discards, named_points
from seamgrid._fits import Suppression, Threshold, Unsupported, fit_suppression, fit_threshold
from seamgrid._merge import read_points
from seamgrid._points import UNCHECKED_ROUNDS, Interval, Point, is_numeric, sort_key, values_of, version_of
from seamgrid._projection import interpolate, project

Fit = TypeVar("Fit", Threshold, Suppression)
Drawn = TypeVar("Drawn")

_TARGET_RATES = (1e-6, 1e-9, 1e-12)
_FURTHER = (1.5, 2, 3)  # Times the largest distance that was measured.
_DISCARDED_SHARES = (0, 0.01, 0.1, 0.5)
_LINES_AFTER_A_SWEEP = 20
# No projection can see a floor that lies below all measured rates.
_IF_NO_FLOOR = "if no floor"


def _check_one_circuit_a_setting(points: Sequence[Point]) -> None:
    for group in rivals(points):
        origins = sorted({point.origin for point in group})
        if len(origins) == 1:
            raise Unsupported(
                f"{origins[0]} was decoded in two ways, as by two releases: run it again, or leave one out"
            )
        names = " and ".join(origins[:2])
        compared = ". Or `collect` ran this rule in calls whose `decoders` began with different rules"
        may_be_compared = version_of(group[0].decoder) and not group[0].is_a_sweeps
        raise Unsupported(
            f"{names} are different circuits with the same settings: give them `metadata` that differs, "
            f"or leave one out{compared if may_be_compared else ''}"
        )


@dataclass
class FittedPanel(Generic[Fit]):
    panel: Panel
    fits: dict[str, Fit] = field(default_factory=dict)  # By the label of the points.
    unsupported: dict[str, str] = field(default_factory=dict)  # Why not, for the others.

    def fit_each(self, groups: dict[str, list[Point]], fit: Callable[[list[Point]], Fit]) -> None:
        for label, points in groups.items():
            try:
                _check_one_circuit_a_setting(points)
                if why := why_apart(points):
                    raise Unsupported(why)
                self.fits[label] = fit(points)
            except Unsupported as reason:
                self.unsupported[label] = str(reason)

    def name(self, label: str) -> str:
        return ", ".join(filter(None, (self.panel.title, label)))


class Analysis:
    """The fits of some points against the key `x`, or against whichever noise each family of them varies."""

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
        """What `--json` prints."""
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

    def save(self, out: Path, *, only_fits: bool = False) -> None:
        out.mkdir(parents=True, exist_ok=True)
        plots.unshared(out / "analysis.json").write_text(json.dumps(self.summary(), indent=1) + "\n")
        crossings = [fitted for fitted in self.against_noise if fitted.fits or not only_fits]
        slopes = [fitted for fitted in self.against_distance if fitted.fits or not only_fits]
        _save_figures(out / "against_noise", _drawable(crossings), _draw_crossings)
        _save_figures(out / "against_distance", _drawable(slopes), _draw_slopes)
        _save_figures(out / "against_discards", self.against_discards, draw_discards)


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
    measured = {rate: distance for rate in _TARGET_RATES if (distance := interpolate(fit, rate))}
    try:
        projection = project(fit)
        rates = {d: projection.rate_at(d) for d in map(projection.further, _FURTHER)}
        needed = {rate: measured.get(rate) or projection.distance_for(rate) for rate in _TARGET_RATES}
        why_not = None
    except Unsupported as reason:
        rates, needed, why_not = {}, measured, str(reason)
    return {
        "projected_rates": [
            {"code_distance": d, **asdict(rate), "caveat": _IF_NO_FLOOR} for d, rate in rates.items()
        ],
        "needed_distances": [
            {
                "rate": rate,
                **asdict(distance),
                "measured": rate in measured,
                "caveat": None if rate in measured else _IF_NO_FLOOR,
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


def _draw_crossings(axes: Axes, fitted: FittedPanel[Threshold]) -> None:
    for fit in fitted.fits.values():
        axes.axvspan(fit.noise.low, fit.noise.high, color="grey", alpha=0.25, linewidth=0)
        axes.axvline(fit.noise.value, color="grey", linewidth=0.6)
    plots.draw_panel(axes, fitted.panel, "shot")


def _draw_slopes(axes: Axes, fitted: FittedPanel[Suppression]) -> None:
    curves = fitted.panel.curves
    unit = "round" if all(point.rounds for curve in curves.values() for point in curve) else "shot"
    colors = plots.draw_panel(axes, fitted.panel, unit)
    axes.set_ylim(axes.get_ylim())  # A line may fall far below a point without errors.
    for label, fit in fitted.fits.items():
        modules_across = curves[label][0].code_distance / curves[label][0].metadata["d"]
        if fit.unit == unit:
            ends = np.array([min(fit.distances), max(fit.distances)], float)
            rates = np.exp(fit.law.log_rates(ends))
            axes.plot(ends / modules_across, rates, color=colors[label], linewidth=0.5, alpha=0.6)
        if modules_across != 1:
            axes.set_xlabel(f"distance of a module; the code's is {modules_across:g} times that")
    axes.xaxis.set_major_locator(MaxNLocator(integer=True))
    axes.xaxis.set_major_formatter("{x:g}")


def _drawable(group: Sequence[FittedPanel[Fit]]) -> list[FittedPanel[Fit]]:
    """Those with fits come first."""
    drawable = [f for f in group if any(p.estimate("shot") for c in f.panel.curves.values() for p in c)]
    return sorted(drawable, key=lambda fitted: not fitted.fits)


def _save_figures(stem: Path, group: Sequence[Drawn], draw: Callable[[Axes, Drawn], None]) -> None:
    """A PDF with a page for each panel, and a PNG with all of them."""
    shown = group[: plots.MOST_PANELS]
    if not shown:
        for stale in (".pdf", ".png"):
            stem.with_suffix(stale).unlink(missing_ok=True)
        return
    overview, all_axes = plots.make_axes(len(shown))
    with (
        rc_context({"pdf.fonttype": 42}),
        PdfPages(plots.unshared(stem.with_suffix(".pdf"))) as pages,
    ):  # Journals refuse Type 3.
        for fitted, place in zip(shown, all_axes, strict=True):
            draw(place, fitted)
            page, (axes,) = plots.make_axes(1)
            page.set_size_inches(5, 3.8)
            draw(axes, fitted)
            pages.savefig(page)
    overview.savefig(plots.unshared(stem.with_suffix(".png")), dpi=130)


def _with_interval(figure: dict[str, float | None] | None, form: str) -> str:
    if figure is None:
        return "-"
    if figure["value"] is None:
        return f"{figure['low']:{form}} to {figure['high']:{form}} *"
    if figure["value"] == 0:
        return f"< {figure['high']:{form}}"
    return f"{figure['value']:{form}} ({figure['low']:{form}} to {figure['high']:{form}})"


def _table(rows: Sequence[Sequence[object]]) -> Iterator[str]:
    columns = [[str(cell) for cell in column] for column in zip(*rows, strict=True)]
    widths = [max(map(len, column)) for column in columns]
    for cells in zip(*columns, strict=True):
        yield "  ".join(cell.ljust(width) for cell, width in zip(cells, widths, strict=True)).rstrip()


def _points_text(summary: dict[str, Any]) -> Iterator[str]:
    points = summary["points"]
    keys = sorted({key for point in points for key, value in point["metadata"].items() if value != ""})
    counted = ["shots", "errors", *(["discards"] if any(point["discards"] for point in points) else [])]
    rows: list[list[object]] = [[*keys, "code d", "decoder", *counted, "per shot", "per round", ""]]
    for point in points:
        rates = [_with_interval(point[key], ".2e") for key in ("per_shot", "per_round")]
        settings = [*(point["metadata"].get(key, "-") for key in keys), point["code_distance"] or "-"]
        counts = [point[key] for key in counted]
        if point["estimator"] == "splitting":
            counts, rates = ["-"] * len(counted), [rate if rate == "-" else f"~{rate}" for rate in rates]
        rows.append([*settings, point["decoder"], *counts, *rates, point["flag"]])
    yield from _table(rows)
    if any(point["estimator"] == "splitting" for point in points):
        yield "~ Estimated by splitting, and not counted."
    if any(point["per_round"] and point["per_round"]["value"] is None for point in points):
        yield "* Its row doesn't show which observables failed. If it has one, say so in `observables`."
    if UNCHECKED_ROUNDS in keys:
        yield (
            f"Nothing confirms the {UNCHECKED_ROUNDS}, so they give no rate per round. If they are right, "
            "add --trust_rounds."
        )


def _cut_text(cuts: Sequence[dict[str, Any]], share: float) -> str:
    """The rate that is left by the cut that discards the most within this share, or else the least."""
    cut = [cut for cut in cuts if cut["discarded"] <= max(share, cuts[0]["discarded"])][-1]
    rate = f"{cut['per_shot']['value']:.2e}" if cut["errors"] else f"< {cut['per_shot']['high']:.2e}"
    return f"{rate} at {cut['discarded']:.1%}" if share or cut["discarded"] else rate


def _fits_text(summary: dict[str, Any], most: int | None = None) -> Iterator[str]:
    def mark(fit: dict[str, Any]) -> str:
        marks = {"poor_fit": " [poor fit]", "uses_estimates": " [with estimates]"}
        return str(fit["of"]) + "".join(text for key, text in marks.items() if fit[key])

    def needed(fit: dict[str, Any]) -> str:
        for distance in fit["needed_distances"]:
            if distance["rate"] == _TARGET_RATES[-1]:
                is_measured = distance["measured"]
                return (
                    _with_interval(distance, ".1f") + ", measured"
                    if is_measured
                    else _with_interval(distance, ".0f") + f", {_IF_NO_FLOOR}"
                )
        return str(fit["why_no_projection"])

    thresholds = [[f"{fit['x']} = {_with_interval(fit, '.4g')}", mark(fit)] for fit in summary["thresholds"]]
    factors = [
        [
            f"{_with_interval(fit, '.3g')} per {fit['per']}",
            needed(fit),
            mark(fit),
        ]
        for fit in summary["suppression"]
    ]
    discards = [
        [*(_cut_text(each["cuts"], share) for share in _DISCARDED_SHARES), each["of"]]
        for each in summary["discards"]
    ]
    headings = (
        ["threshold (95% interval)", "of"],
        ["Λ (95% interval)", f"code distance for {_TARGET_RATES[-1]}", "of"],
        ["errors per shot", *(f"discarding up to {share:.0%}" for share in _DISCARDED_SHARES[1:]), "of"],
    )
    for heading, rows in zip(headings, (thresholds, factors, discards), strict=True):
        if rows:
            yield from ("", *_table([heading, *rows[:most]]))
        if most is not None and len(rows) > most:
            yield f"and {len(rows) - most} more, which `seamgrid analyze` prints"
    if any(fit["poor_fit"] for fit in summary["thresholds"] + summary["suppression"]):
        yield "A poor fit's interval is widened, but may still be off: the distances follow no one law."
    if any(fit["value"] > 1 and not fit["below_threshold"] for fit in summary["suppression"]):
        yield "A Λ over 1 doesn't prove a noise to be below the threshold: longer shots alone can give that."
    reasons = [f"No {each['fit']} for {each['of']}: {each['reason']}." for each in summary["unsupported"]]
    if most is not None and len(reasons) > most / 4:
        reasons = [f"The data doesn't support {len(reasons)} other fits. `seamgrid analyze` says why."]
    if reasons:
        yield from ("", *reasons)


def _after_sweep(out: Path) -> None:
    plots.draw_sweep(out)
    analysis = Analysis(read_points([out]))
    summary = analysis.summary()
    had_fits = (out / "analysis/analysis.json").exists()
    if had_fits or summary["thresholds"] or summary["suppression"] or summary["discards"]:
        analysis.save(out / "analysis", only_fits=True)
        print("\n".join(_fits_text(summary, _LINES_AFTER_A_SWEEP)))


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
        points = read_points(arguments.results, trust_rounds=arguments.trust_rounds)
        analysis = Analysis(points, arguments.x)
        is_own = first.is_dir() and not others and os.access(first, os.W_OK)
        out = arguments.out or (first if is_own else Path()) / "analysis"
        analysis.save(out)
    except (OSError, ValueError) as error:
        sys.exit(str(error))
    summary = analysis.summary()
    text = [*_points_text(summary), *_fits_text(summary)]
    text += ["", f"The plots and all figures are in {out}."]
    print(json.dumps(summary, indent=1) if arguments.json else "\n".join(text))


if __name__ == "__main__":
    main()
