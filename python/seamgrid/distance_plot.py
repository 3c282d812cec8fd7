"""Draws decode time against distance from the output of `seamgrid bench distance --json`.

Each file gets a colour: `python -m seamgrid.distance_plot low.json high.json --out distance.png`.
"""

import argparse
import json
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure

__all__ = ["distance_figure"]

Curve = Sequence[dict[str, Any]]

_LINES = (("window_us_per_round", "one window", "-"), ("pipelined_us_per_round", "many in flight", "--"))


def distance_figure(curves: Sequence[Curve]) -> Figure:
    """Each curve's times per round, over that of one window at its first distance."""
    figure = Figure(figsize=(7.5, 4.2), layout="constrained")
    axes = figure.subplots()
    for key, way, style in _LINES:
        for number, curve in enumerate(curves):
            axes.plot(
                [point["distance"] for point in curve],
                [point[key] / curve[0]["window_us_per_round"] for point in curve],
                f"o{style}C{number}",
                markersize=3,
                label=f"{way}, {100 * curve[0]['p_bulk']:g}% noise",
            )
    first = curves[0]
    axes.axhline(1, color="black", linewidth=0.8)
    axes.set_xticks([p["distance"] for p in first], [f"{p['distance']}\n{p['units']}" for p in first])
    axes.set(xlabel="distance, and units", ylabel=f"time per round, over that at d={first[0]['distance']}")
    axes.set_ylim(bottom=0)
    axes.grid(alpha=0.3)
    figure.legend(loc="outside right center", frameon=False)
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
