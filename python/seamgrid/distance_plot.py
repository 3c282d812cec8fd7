"""Draws decode time against distance from the output of `seamgrid bench distance --json`.

Each file gets a panel: `python -m seamgrid.distance_plot low.json high.json --out distance.png`.
"""

import argparse
import json
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import FormatStrFormatter, LogLocator, NullFormatter

__all__ = ["distance_figure"]

Curve = Sequence[dict[str, Any]]

_LINES = (
    ("one_core_us_per_round", "one core", "dimgray", "-"),
    ("window_us_per_round", "one window in flight, on the grid", "tab:blue", "-"),
    ("window_p99_us_per_round", "its p99", "tab:blue", ":"),
    ("pipelined_on_grid_us_per_round", "pipelined, on the grid", "tab:orange", "-"),
    ("pipelined_apart_us_per_round", "pipelined, one window to a unit", "tab:green", "-"),
)


def _draw(axes: Axes, curve: Curve) -> None:
    distances = [point["distance"] for point in curve]
    for key, label, color, style in _LINES:
        times = [point[key] for point in curve]
        axes.plot(distances, times, style, color=color, marker="o", markersize=3, label=label)
    axes.axhline(curve[0]["window_us_per_round"], color="black", linewidth=0.6, linestyle="--")
    axes.set_xticks(distances, [f"{point['distance']}\n{point['units']}" for point in curve])
    title = f"bulk {100 * curve[0]['p_bulk']:g}%, seam {100 * curve[0]['p_seam']:g}%"
    axes.set(title=title, xlabel="distance, and units", yscale="log")
    axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
    axes.yaxis.set_major_formatter(FormatStrFormatter("%g"))
    axes.yaxis.set_minor_formatter(NullFormatter())
    axes.grid(alpha=0.3)


def distance_figure(curves: Sequence[Curve]) -> Figure:
    """One panel for each curve. The dashed line is the window's time at the first distance."""
    figure = Figure(figsize=(max(3.6 * len(curves), 7.5), 4.2), layout="constrained")
    panels = figure.subplots(1, len(curves), sharey=True, squeeze=False)[0]
    for axes, curve in zip(panels, curves, strict=True):
        _draw(axes, curve)
    panels[0].set_ylabel("decode time per round (µs)")
    figure.legend(*panels[0].get_legend_handles_labels(), loc="outside lower center", ncols=3, frameon=False)
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m seamgrid.distance_plot", description=__doc__)
    parser.add_argument("results", type=Path, nargs="+", help="JSON files from the benchmark")
    parser.add_argument("--out", type=Path, required=True, help="a .png, .svg or .pdf file")
    arguments = parser.parse_args()
    try:
        curves = [json.loads(path.read_bytes()) for path in arguments.results]
        distance_figure(curves).savefig(arguments.out, dpi=100)
    except (OSError, ValueError) as error:
        sys.exit(f"can't plot: {error}")
    except (LookupError, TypeError):
        sys.exit("can't plot: expected the output of seamgrid bench distance --json")


if __name__ == "__main__":
    main()
