"""The error rate against the share of shots that are discarded for their low gaps."""

from collections.abc import Iterator
from dataclasses import dataclass

from matplotlib.axes import Axes
from matplotlib.ticker import PercentFormatter

from seamgrid import _core, plots
from seamgrid._points import Panel, Point, sort_key


@dataclass(frozen=True)
class Cut:
    """What is left of a point's shots without those whose least gap is below `least_gap`."""

    least_gap: int
    discarded: float  # A share of the shots that have gaps.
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
    cuts = []
    for gap in bins:
        cuts.append(Cut(gap, 1 - shots / total, shots, errors))
        wrong = point.gap_counts.get(f"E{gap}", 0)
        shots, errors = shots - wrong - point.gap_counts.get(f"C{gap}", 0), errors - wrong
    return cuts


def named_points(panel: Panel) -> Iterator[tuple[str, Point]]:
    for label, curve in panel.curves.items():
        for point in sorted(curve, key=lambda point: sort_key(point.metadata.get(panel.x))):
            yield (f"{panel.x} = {point.metadata[panel.x]}, " if panel.x in point.metadata else "") + label, point


def draw_discards(axes: Axes, panel: Panel) -> None:
    """A curve for each point, with its 95% band. It ends in an upper bound where no error is left."""
    for name, point in named_points(panel):
        cuts = cuts_of(point)
        measured = [cut for cut in cuts if cut.errors]
        shares, rates = [cut.discarded for cut in measured], [cut.per_shot for cut in measured]
        (line,) = axes.plot(shares, [rate.value for rate in rates], ".-", markersize=3, label=plots.literal(name))
        band = [rate.low for rate in rates], [rate.high for rate in rates]
        axes.fill_between(shares, *band, color=line.get_color(), alpha=0.2, linewidth=0)
        for cut in cuts[len(measured) :][:1]:
            axes.plot(cut.discarded, cut.per_shot.high, "v", color=line.get_color(), fillstyle="none")
    axes.set(xlabel="shots discarded", ylabel="logical errors per kept shot", yscale="log")
    axes.xaxis.set_major_formatter(PercentFormatter(1))
    plots.finish_axes(axes, panel.title)
