"""Draws the shot that `seamgrid explain` has described, beside that file."""

import json
import sys
from pathlib import Path
from typing import Any

from matplotlib.axes import Axes
from matplotlib.figure import Figure

from seamgrid.plots import unshared

_STYLES: dict[str, dict[str, Any]] = {
    "faults": {"color": "tab:red", "linewidth": 4, "markersize": 10, "alpha": 0.4},
    "correction": {"color": "tab:blue", "linewidth": 1, "markersize": 6},
}


def _draw(axes: Axes, shot: dict[str, Any], across: str, up: str) -> None:
    places = {place["detector"]: place for place in shot["places"]}

    def coordinates(detectors: list[int]) -> list[list[float]]:
        return [[places[detector][axis] for detector in detectors] for axis in (across, up)]

    for name, style in _STYLES.items():
        axes.plot([], [], label=name, **style)
        for effect in shot[name]:
            marker = "*" if effect["observables"] else "s" if len(effect["detectors"]) == 1 else ""
            axes.plot(*coordinates(effect["detectors"]), marker=marker, **style)
    axes.plot(*coordinates(shot["defects"]), "k.", markersize=3, label="defects")
    axes.set(xlabel=across, ylabel=up)


def main() -> None:
    file = Path(sys.argv[1])
    shot = json.loads(file.read_bytes())
    wrong = ", ".join(f"L{observable}" for observable in shot["wrong_observables"])
    faults, defects, edges = (len(shot[key]) for key in ("faults", "defects", "correction"))
    title = f"Shot {shot['shot']}: {faults} faults, {defects} defects, {edges} edges; wrong in {wrong}"
    figure = Figure(figsize=(15, 5), layout="constrained")
    for place, view in enumerate((("x", "y"), ("x", "round"), ("round", "y")), 1):
        _draw(figure.add_subplot(1, 3, place), shot, *view)
    figure.legend(*figure.axes[0].get_legend_handles_labels(), loc="outside right upper")
    figure.suptitle(title)
    figure.supxlabel("A square ends in the boundary. A star flips an observable.", fontsize="small")
    figure.savefig(unshared(file.with_suffix(".png")), dpi=130)
    print(f"{title}.\nSee {file.with_suffix('.png')}, and the JSON beside it.")


if __name__ == "__main__":
    main()
