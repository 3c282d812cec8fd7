#!/usr/bin/env python3
"""Draws one stream's sustained time per round against distance, beside one window's time.

.venv/bin/python bench/sustained_plot.py bench/sustained.csv docs/sustained.png

Each row is a noise and a distance. `rounds_per_s` is a rate that one stream kept up with on `cores`.
`window_us_per_round` is from `seamgrid bench distance`, on `window_cores`. Either pair may be left empty.
"""

import argparse
import csv
from collections.abc import Callable
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure

Row = dict[str, str]


def draw(axes: Axes, rows: list[Row], time_us: Callable[[Row], float], cores: str) -> None:
    for number, noise in enumerate(sorted({float(row["p_bulk"]) for row in rows})):
        curve = [row for row in rows if float(row["p_bulk"]) == noise and row[cores]]
        curve.sort(key=lambda row: int(row["distance"]))
        points = [(int(row["distance"]), time_us(row)) for row in curve]
        colour = f"C{number}"
        axes.plot(
            *zip(*points, strict=True), "o-", color=colour, markersize=4, label=f"{100 * noise:g}% noise"
        )
        for row, point in zip(curve, points, strict=True):
            # Curves often meet at a round a microsecond, so each has its own side.
            offset = ((0, -11), (0, 5), (20, 5))[number % 3]
            axes.annotate(
                row[cores], point, offset, textcoords="offset points", ha="center", color=colour, fontsize=8
            )
    axes.axhline(1, color="black", linewidth=0.8)
    axes.set_xticks(sorted({int(row["distance"]) for row in rows}))
    axes.set_xlabel("distance (each point shows its cores)")
    axes.margins(0.1)
    axes.grid(alpha=0.3)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("table", type=Path)
    parser.add_argument("picture", type=Path)
    arguments = parser.parse_args()
    rows = list(csv.DictReader(arguments.table.read_text().splitlines()))
    figure = Figure(figsize=(8.5, 4), layout="constrained")
    sustained, window = figure.subplots(1, 2, sharey=True)
    draw(sustained, rows, lambda row: 1e6 / float(row["rounds_per_s"]), "cores")
    draw(window, rows, lambda row: float(row["window_us_per_round"]), "window_cores")
    sustained.set(title="One stream, sustained", ylabel="µs a round")
    sustained.set_ylim(bottom=0)
    window.set_title("One window")
    window.legend(frameon=False)
    figure.savefig(arguments.picture, dpi=100)


if __name__ == "__main__":
    main()
