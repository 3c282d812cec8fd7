"""Draws a sweep's plots, also while it runs: `python -m seamgrid.plots OUT_DIRECTORY`.

error_rates.png has the logical error rates of stats.csv per shot and per round, and timeline.png the
backlog and lag of report.json.
"""

import argparse
import json
import math
import re
import sys
import textwrap
from collections import Counter, defaultdict
from collections.abc import Sequence
from functools import reduce
from operator import add
from pathlib import Path
from typing import Any

import numpy as np
from matplotlib import colormaps
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import EngFormatter, NullFormatter

from seamgrid._curves import Panel, families, panels, swept_key, why_apart
from seamgrid._points import Point, grouped, values_of
from seamgrid._sources import read_source

__all__ = ["error_rate_figure", "timeline_figure"]

_AXIS_LABELS = {
    "p_bulk": "bulk noise",
    "p_seam": "seam noise",
    "p_wait": "noise while waiting",
    "link_every": "rounds for each use of a link",
    "p_link_loss": "loss of pairs",
    "d": "distance",
    "rounds": "rounds per shot",
    "file": "model",
}
_DECODER_STYLES = (("-", "o"), ("--", "s"), (":", "D"), ("-.", "^"))
MOST_PANELS = 12
_LINEAR_LAG_MS = 200


def literal(text: object) -> str:
    """Keeps Matplotlib from reading a user's text as a formula."""
    return str(text).replace("$", r"\$")


def _file_labels(points: Sequence[Point]) -> dict[Point, str]:
    """Names such as `code_d5_p0.001.stim` are long, so this leaves out the words that all of them have."""
    words = {point: re.split("[_/,]", str(point.metadata.get("file", "?"))) for point in points}
    shared = set.intersection(*map(set, words.values()))
    labels = {
        point: "_".join([word for word in name if word not in shared] or name)
        for point, name in words.items()
    }
    for alike in grouped(points, labels.get).values():
        for key in ("noise_id", "rounds"):
            if len(values_of(alike, key)) > 1:
                labels |= {point: f"{labels[point]} {key}={point.metadata.get(key)}" for point in alike}
    return {point: literal(textwrap.fill(label, 24)) for point, label in labels.items()}


def _draw_curve(axes: Axes, xs: dict[Point, Any], unit: str, label: str, **style: Any) -> None:
    rates = {point: rate for point in xs if (rate := point.estimate(unit))}
    if not rates:
        return
    color = style["color"]
    for point in [point for point in rates if point.has_only_a_range(unit)]:
        rate = rates.pop(point)
        axes.plot([xs[point]] * 2, [rate.low, rate.high], "_-", color=color)
    # Users may repeat a setting. The line takes the best measured, and the others are dots.
    best = [
        max(alike, key=lambda point: (point.evidence, point.shots))
        for alike in grouped(rates, xs.get).values()
    ]
    others = [point for point in rates if point not in best and point.evidence > 0]
    measured = [point for point in best if point.evidence > 0]
    bounded = [point for point in best if point.evidence == 0]
    axes.plot([xs[p] for p in others], [rates[p].value for p in others], ".", color=color, alpha=0.3)
    bars = [
        [rates[p].value - rates[p].low for p in measured],
        [rates[p].high - rates[p].value for p in measured],
    ]
    ys = [rates[p].value for p in measured]
    axes.errorbar([xs[p] for p in measured], ys, bars, capsize=2, markersize=4, label=literal(label), **style)
    if estimated := [point for point in measured + others if point.runs]:
        hollow = {**style, "linestyle": "none", "markerfacecolor": "white", "markersize": 5, "zorder": 3}
        axes.plot([xs[p] for p in estimated], [rates[p].value for p in estimated], **hollow)
    highs = [rates[p].high for p in bounded]
    axes.plot([xs[p] for p in bounded], highs, "v", color=color, fillstyle="none", markersize=7)


def draw_panel(axes: Axes, panel: Panel, unit: str) -> dict[str, Any]:
    """Draws the rates per "shot" or "round". A colour stands for a setting, and a line's style for a decoder.

    Returns each curve's colour.
    """
    points = [point for curve in panel.curves.values() for point in curve]
    is_numeric = panel.x not in ("file", "decoder")
    xs: dict[Point, Any] = {point: point.metadata.get(panel.x, literal(point.decoder)) for point in points}
    if panel.x == "file":
        xs = _file_labels(points)
    decoders = sorted({point.decoder for point in points})
    setting_of = {label: label.removesuffix(curve[0].decoder) for label, curve in panel.curves.items()}
    settings = list(dict.fromkeys(setting_of.values()))
    colors = {}
    for label, curve in panel.curves.items():
        line, marker = _DECODER_STYLES[decoders.index(curve[0].decoder) % len(_DECODER_STYLES)]
        colors[label] = colormaps["viridis"](
            0.85 * settings.index(setting_of[label]) / max(len(settings) - 1, 1)
        )
        is_joined = is_numeric and not why_apart(curve)
        style = {"color": colors[label], "linestyle": line if is_joined else "none", "marker": marker}
        shown = label if len(decoders) > 1 or not setting_of[label] else setting_of[label].removesuffix(", ")
        _draw_curve(axes, {point: xs[point] for point in curve}, unit, shown, **style)
    if any(point.runs and point.estimate(unit) for point in points):
        axes.plot([], [], "o", color="grey", markerfacecolor="white", label="estimated by splitting")
    title = ", ".join(filter(None, [panel.title, decoders[0] if len(decoders) == 1 else ""]))
    axes.set(
        xlabel=literal(_AXIS_LABELS.get(panel.x, panel.x)), ylabel=f"logical errors per {unit}", yscale="log"
    )
    ticks = sorted(set(xs.values()))
    if not is_numeric:
        axes.tick_params(axis="x", labelrotation=45, labelsize="small")
    elif panel.x != "d" and 0 < 10 * ticks[0] <= ticks[-1]:
        axes.set_xscale("log")
    if is_numeric and len(ticks) <= 8:
        axes.set_xticks(ticks, [f"{tick:g}" for tick in ticks])
        axes.xaxis.set_minor_formatter(NullFormatter())
    finish_axes(axes, title)
    return colors


def finish_axes(axes: Axes, title: str) -> None:
    """Adds the title, the grid and the legend."""
    axes.set_title(literal(textwrap.fill(title, 60)), fontsize="medium")
    axes.grid(alpha=0.3)
    is_crowded = len(axes.get_legend_handles_labels()[1]) > 12
    legend = axes.legend(fontsize=4 if is_crowded else "x-small", ncols=1 + is_crowded, framealpha=0.6)
    legend.set_in_layout(False)


def make_axes(count: int, per_group: int = 1) -> tuple[Figure, list[Axes]]:
    """Room for `count` groups of axes that belong side by side."""
    columns = per_group * max(round(math.sqrt(count / per_group)), 1)
    rows = max(math.ceil(count * per_group / columns), 1)
    figure = Figure(figsize=(max(5.2 * columns, 7), 4.2 * rows + 0.6), layout="constrained")
    return figure, [figure.add_subplot(rows, columns, index + 1) for index in range(count * per_group)]


def error_rate_figure(name: str, points: Sequence[Point]) -> Figure:
    """Rates per shot and per round with their 95% intervals. A footnote counts those that give none."""
    drawn = [point for point in points if point.estimate("shot")]
    left_off = Counter(point.flag for point in points if not point.estimate("shot"))
    no_rounds = Counter(
        point.flag if point.rounds else "of unknown length" for point in drawn if not point.estimate("round")
    )
    shown = [panel for family in families(drawn) for panel in panels(family, swept_key(family))]
    if beyond := sum(len(curve) for panel in shown[MOST_PANELS:] for curve in panel.curves.values()):
        left_off["beyond the last panel"] = beyond
    del shown[MOST_PANELS:]
    units = ("shot", "round") if no_rounds.total() < len(drawn) else ("shot",)
    figure, all_axes = make_axes(len(shown), len(units))
    for axes, (panel, unit) in zip(
        all_axes, ((panel, unit) for panel in shown for unit in units), strict=True
    ):
        if any(point.estimate(unit) for curve in panel.curves.values() for point in curve):
            draw_panel(axes, panel, unit)
        else:
            axes.remove()
    note = "Bars are 95% intervals. \N{WHITE DOWN-POINTING TRIANGLE} is an upper bound: no errors were seen."
    if any(point.has_only_a_range("round") for point in drawn):
        note += "\nA bar without a marker is only a range: nothing counted which observables failed."
    if any(
        line.get_marker() == "." and np.size(line.get_xydata()) for axes in figure.axes for line in axes.lines
    ):
        note += "\nFaint dots are the same setting from another user, file or estimator."
    for heading, counts in (("Left off", left_off), ("Only per shot", no_rounds)):
        if counts:
            note += (
                f"\n{heading}: " + ", ".join(f"{count} {why}" for why, count in sorted(counts.items())) + "."
            )
    figure.suptitle(literal(name))
    figure.supxlabel(note, fontsize="small")
    return figure


def timeline_figure(report: dict[str, Any]) -> Figure:
    """The backlog and the lag over the run's clocked time."""
    timeline = defaultdict(list, report["timeline"])
    seconds = timeline["seconds"]
    figure = Figure(figsize=(9, 6), layout="constrained")
    backlog = figure.add_subplot(2, 1, 1)
    lag = figure.add_subplot(2, 1, 2, sharex=backlog)
    behind = [due - done for due, done in zip(timeline["due"], timeline["delivered"], strict=True)]
    backlog.plot(seconds, behind, linewidth=1, label="due, and not yet delivered")
    if any(timeline["refused"]):
        refused = backlog.twinx()
        refused.plot(seconds, timeline["refused"], linewidth=1, color="tab:red")
        refused.set_ylabel("rounds refused so far", color="tab:red")
        refused.set_ylim(bottom=0)
        refused.yaxis.set_major_formatter(EngFormatter())
    backlog.set(ylabel="backlog (rounds)", ylim=(0, None))
    backlog.yaxis.set_major_formatter(EngFormatter())
    for name, color in (("max", "silver"), ("p99", "tab:orange"), ("p50", "tab:blue")):
        # An interval without deliveries has no lag.
        delays = [(time, ms) for time, ms in zip(seconds, timeline[f"lag_{name}_ms"], strict=True) if ms > 0]
        lag.plot([time for time, _ in delays], [ms for _, ms in delays], linewidth=1, color=color, label=name)
    lag.set(xlabel="time (s)", ylabel="lag (ms)", ylim=(0, None))
    if max(timeline["lag_max_ms"], default=0) > _LINEAR_LAG_MS:
        lag.set_yscale("symlog", linthresh=10)
        lag.yaxis.set_major_formatter("{x:g}")
    for axes in (backlog, lag):
        axes.grid(alpha=0.3)
        axes.legend(fontsize="small", loc="upper left", bbox_to_anchor=(0, 1.13), ncols=3, frameon=False)
    figure.suptitle(literal(f"{report['name']}, run {report['run']}"))
    return figure


def unshared(path: Path) -> Path:
    """`path`, to be written anew. A hard-linked snapshot keeps the file that was there."""
    if path.is_file() and path.stat().st_nlink > 1:
        path.unlink(missing_ok=True)
    return path


def draw_sweep(out: Path) -> None:
    """Writes both plots into a sweep's directory. One that is running or was killed has no timeline yet."""
    source = read_source(out)
    points = [Point.from_row(reduce(add, rows)) for rows in source.rows.values()]
    points += source.estimates.values()
    runs = json.loads((out / "run.json").read_bytes())["runs"]
    rates = error_rate_figure(runs[-1]["name"] if runs else "", points)
    rates.savefig(unshared(out / "error_rates.png"), dpi=130)
    if (report := out / "report.json").exists():
        timeline_figure(json.loads(report.read_bytes())).savefig(unshared(out / "timeline.png"), dpi=130)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m seamgrid.plots", description=__doc__)
    parser.add_argument("out", type=Path, help="a sweep's output directory")
    out = parser.parse_args().out
    try:
        draw_sweep(out)
    except (OSError, ValueError) as error:
        sys.exit(f"can't plot {out}: {error}")


if __name__ == "__main__":
    main()
