"""Draws a sweep's plots from its report.json: `python -m seamgrid.plots OUT_DIRECTORY`.

error_rates.png has the logical error rate per round of each point, and timeline.png the backlog and lag.
"""

import argparse
import json
import math
import sys
import textwrap
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

from matplotlib import colormaps
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import EngFormatter

__all__ = ["error_rate_figure", "timeline_figure"]

Point = dict[str, Any]

_AXIS_LABELS = {
    "p_bulk": "bulk noise",
    "p_seam": "seam noise",
    "d": "distance",
    "rounds": "rounds per shot",
    "file": "model",
}
_PANEL_KEYS = ("file", "modules", "basis", "p_seam", "p_bulk")
_SERIES_KEYS = ("d", "rule")
_LINE_STYLES = {"plain": "-", "correlated": "--"}
_MOST_PANELS = 24
_LINEAR_LAG_MS = 200


def _literal(text: object) -> str:
    """Keeps Matplotlib from reading a user's text as a formula."""
    return str(text).replace("$", r"\$")


def _grouped(points: Iterable[Point], keys: Sequence[str]) -> dict[tuple[Any, ...], list[Point]]:
    groups = defaultdict(list)
    for point in points:
        groups[tuple(point.get(key) for key in keys)].append(point)
    return dict(sorted(groups.items(), key=lambda group: [(value is None, value) for value in group[0]]))


def _label(keys: Sequence[str], values: Sequence[object]) -> str:
    named = zip(keys, values, strict=True)
    words = (value if key == "rule" else f"{key} = {value}" for key, value in named if value is not None)
    return _literal(", ".join(map(str, words)))


def _x_key(points: Sequence[Point]) -> str:
    """What the sweep varies: the noise if it does, or else the distance."""
    if any(point.get("file") for point in points):
        return "file"
    noise = max(("p_bulk", "p_seam"), key=lambda key: len({point[key] for point in points}))
    return next((key for key in (noise, "d", "rounds") if len({p[key] for p in points}) > 1), noise)


def _draw_series(axes: Axes, points: Sequence[Point], x_key: str, label: str, **style: Any) -> None:
    def xs(chosen: Sequence[Point]) -> list[Any]:
        return [_literal(point["file"]) if x_key == "file" else point[x_key] for point in chosen]

    # Users and shot lengths may repeat a setting. The line takes the best measured, and the others are dots.
    repeats = _grouped(points, [x_key]).values()
    best = [
        min(alike, key=lambda point: point["per_round_high"] - point["per_round_low"]) for alike in repeats
    ]
    others = [point for point in points if point not in best and point["errors"] > 0]
    axes.plot(xs(others), [point["per_round"] for point in others], ".", color=style["color"], alpha=0.3)
    measured = [point for point in best if point["errors"] > 0]
    bounded = [point for point in best if point["errors"] == 0]
    rates = [point["per_round"] for point in measured]
    below = [point["per_round"] - point["per_round_low"] for point in measured]
    above = [point["per_round_high"] - point["per_round"] for point in measured]
    if x_key == "file":
        style["linestyle"] = "none"
    axes.errorbar(xs(measured), rates, [below, above], capsize=2, markersize=4, label=label, **style)
    highs = [point["per_round_high"] for point in bounded]
    axes.plot(xs(bounded), highs, "v", color=style["color"], fillstyle="none", markersize=7)


def _label_files(axes: Axes) -> None:
    """Names such as `code_d5_p0.001.stim` are long, so this leaves out the words that all of them have."""
    names = [label.get_text().split("_") for label in axes.get_xticklabels()]
    shared = set(names[0]).intersection(*names)
    labels = ["_".join([word for word in name if word not in shared] or name) for name in names]
    wrapped = [textwrap.fill(label, 24) for label in labels]
    axes.set_xticks(axes.get_xticks(), wrapped, rotation=45, ha="right", fontsize="small")


def _draw_panel(axes: Axes, points: Sequence[Point], distances: Sequence[int]) -> None:
    x_key = _x_key(points)
    keys = [key for key in _SERIES_KEYS if key != x_key]
    for values, series in _grouped(points, keys).items():
        rule, distance = series[0]["rule"], series[0]["d"]
        shade = distances.index(distance) / max(len(distances) - 1, 1) if "d" in keys and distance else 0
        _draw_series(
            axes,
            series,
            x_key,
            _label(keys, values),
            color=colormaps["viridis"](0.85 * shade),
            linestyle=_LINE_STYLES.get(rule, ":"),
            marker="o" if rule == "plain" else "s",
        )
    axes.set(xlabel=_AXIS_LABELS[x_key], ylabel="logical errors per round", yscale="log")
    if x_key == "file":
        _label_files(axes)
    elif len(ticks := sorted({point[x_key] for point in points})) <= 8:
        axes.set_xticks(ticks)
    axes.grid(alpha=0.3)
    axes.legend(fontsize="x-small", loc="lower right" if x_key.startswith("p_") else "best")


def _panels(points: Sequence[Point]) -> dict[str, list[Point]]:
    """Points that differ only along the x axis and in their series, by the title that they share."""
    circuits = [point for point in points if not point.get("file")]
    keys = [key for key in _PANEL_KEYS if circuits and key != _x_key(circuits)]
    panels = {_label(keys, values): group for values, group in _grouped(circuits, keys).items()}
    if files := [point for point in points if point.get("file")]:
        panels["Stim files"] = files
    return panels


def error_rate_figure(report: dict[str, Any]) -> Figure:
    """Rates per round with their 95% intervals. Points that give no rate are counted in the footnote."""
    drawn = [point for point in report["points"] if point["flag"] in ("", "no errors")]
    left_off = Counter(point["flag"] for point in report["points"] if point["flag"] not in ("", "no errors"))
    panels = list(_panels(drawn).items())
    if unshown := sum(len(points) for _, points in panels[_MOST_PANELS:]):
        left_off["beyond the last panel"] = unshown
    del panels[_MOST_PANELS:]
    columns = max(math.ceil(math.sqrt(len(panels))), 1)
    rows = max(math.ceil(len(panels) / columns), 1)
    figure = Figure(figsize=(max(5.2 * columns, 7), 4.2 * rows + 0.6), layout="constrained")
    distances = sorted({point["d"] for point in drawn if point["d"]})
    for index, (title, points) in enumerate(panels):
        axes = figure.add_subplot(rows, columns, index + 1)
        axes.set_title(title, fontsize="medium")
        _draw_panel(axes, points, distances)
    note = "Bars are 95% intervals. \N{WHITE DOWN-POINTING TRIANGLE} is an upper bound: no errors were seen."
    if len(_grouped(drawn, (*_PANEL_KEYS, *_SERIES_KEYS))) < len(drawn):
        note += "\nFaint dots are the same setting with another user or shot length."
    if left_off:
        note += (
            "\nLeft off: " + ", ".join(f"{count} {flag}" for flag, count in sorted(left_off.items())) + "."
        )
    figure.suptitle(_literal(report["name"]))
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
    figure.suptitle(_literal(f"{report['name']}, run {report['run']}"))
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m seamgrid.plots", description=__doc__)
    parser.add_argument("out", type=Path, help="a sweep's output directory")
    out = parser.parse_args().out
    try:
        report = json.loads((out / "report.json").read_bytes())
        error_rate_figure(report).savefig(out / "error_rates.png", dpi=130)
        timeline_figure(report).savefig(out / "timeline.png", dpi=130)
    except (OSError, ValueError) as error:
        sys.exit(f"can't plot {out}: {error}")


if __name__ == "__main__":
    main()
