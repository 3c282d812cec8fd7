"""The error rate against the share of shots that are discarded for their low gaps."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from seamgrid import _core
from seamgrid._curves import Panel, panels
from seamgrid._points import Point, grouped, sort_key


@dataclass(frozen=True)
class Cut:
    """What is left of a point's shots without those whose least gap is below `least_gap`."""

    least_gap: int
    discarded: float  # A share of all shots, with those that were postselected.
    shots: int
    errors: int

    @property
    def per_shot(self) -> _core.Estimate:
        rate = _core.error_rate(self.shots, self.errors, [], None, 1).per_shot
        assert rate is not None
        return rate


def cuts_of(point: Point) -> list[Cut]:
    """One for each bin of gaps that has shots, from the lowest."""
    bins = sorted({int(key[1:]) for key, count in point.gap_counts.items() if count})
    total = shots = sum(point.gap_counts.values())
    errors = sum(count for key, count in point.gap_counts.items() if key[0] == "E")
    kept = 1 - point.discards / max(point.shots + point.discards, 1)
    cuts = []
    for gap in bins:
        cuts.append(Cut(gap, 1 - kept * shots / total, shots, errors))
        wrong = point.gap_counts.get(f"E{gap}", 0)
        shots, errors = shots - wrong - point.gap_counts.get(f"C{gap}", 0), errors - wrong
    return cuts


def discard_panels(family: Sequence[Point], x: str) -> Iterator[Panel]:
    """One for each value of the noise `x`, with a curve for each point."""
    for panel in panels(family, x):
        labels = {point: label for label, curve in panel.curves.items() for point in curve}
        for value, points in grouped(labels, lambda point: point.metadata.get(x)).items():
            title = ", ".join(filter(None, [panel.title, "" if value is None else f"{x} = {value}"]))
            yield Panel(title, x, grouped(points, labels.__getitem__))


def named_points(panel: Panel) -> list[tuple[str, Point]]:
    named = [
        (f"{label}, {point.origin}" if len(curve) > 1 else label, point)
        for label, curve in panel.curves.items()
        for point in curve
    ]
    return sorted(named, key=lambda pair: sort_key(pair[1].metadata.get("d")))
