"""Draws an analysis."""

from collections.abc import Callable, Sequence
from functools import partial
from itertools import groupby
from pathlib import Path

import numpy as np
from matplotlib import rc_context
from matplotlib.axes import Axes
from matplotlib.backends.backend_pdf import PdfPages
from matplotlib.figure import Figure
from matplotlib.ticker import MaxNLocator, PercentFormatter

from seamgrid import plots
from seamgrid._curves import Panel
from seamgrid._discards import cuts_of, named_points
from seamgrid._fits import Suppression, Threshold
from seamgrid._fitted_panel import Fit, FittedPanel

Drawing = Callable[[Axes], None]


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


def _draw_discards(axes: Axes, panel: Panel) -> None:
    """A curve for each point, with its 95% band. It ends in an upper bound where no error is left."""
    for name, point in named_points(panel):
        # A cut that removes no error only makes the rate seem to rise.
        cuts = [next(alike) for _, alike in groupby(cuts_of(point), key=lambda cut: cut.errors)]
        measured = [cut for cut in cuts if cut.errors]
        shares, rates = [cut.discarded for cut in measured], [cut.per_shot for cut in measured]
        (line,) = axes.plot(
            shares, [rate.value for rate in rates], ".-", markersize=3, label=plots.literal(name)
        )
        band = [rate.low for rate in rates], [rate.high for rate in rates]
        axes.fill_between(shares, *band, color=line.get_color(), alpha=0.2, linewidth=0)
        for cut in cuts[len(measured) :][:1]:
            axes.plot(cut.discarded, cut.per_shot.high, "v", color=line.get_color(), fillstyle="none")
    axes.set(xlabel="shots discarded", ylabel="logical errors per kept shot", yscale="log")
    axes.xaxis.set_major_formatter(PercentFormatter(1))
    plots.finish_axes(axes, panel.title)


def _drawings(draw: Callable[..., None], group: Sequence[FittedPanel[Fit]]) -> list[Drawing]:
    """Those with fits come first."""
    with_rates = [f for f in group if any(p.estimate("shot") for c in f.panel.curves.values() for p in c)]
    return [partial(draw, fitted=each) for each in sorted(with_rates, key=lambda fitted: not fitted.fits)]


def drawings(
    noise: Sequence[FittedPanel[Threshold]],
    distance: Sequence[FittedPanel[Suppression]],
    discards: Sequence[Panel],
) -> dict[str, list[Drawing]]:
    """By what the rates are drawn against."""
    every: dict[str, list[Drawing]] = {
        "noise": _drawings(_draw_crossings, noise),
        "distance": _drawings(_draw_slopes, distance),
        "discards": [partial(_draw_discards, panel=panel) for panel in discards],
    }
    return {against: group[: plots.MOST_PANELS] for against, group in every.items()}


def overview(group: Sequence[Drawing]) -> Figure:
    figure, all_axes = plots.make_axes(len(group))
    for draw, axes in zip(group, all_axes, strict=True):
        draw(axes)
    return figure


def save_figures(stem: Path, group: Sequence[Drawing]) -> None:
    """A PDF with a page for each panel, and a PNG with all of them."""
    if not group:
        for stale in (".pdf", ".png"):
            stem.with_suffix(stale).unlink(missing_ok=True)
        return
    # Journals refuse Type 3 fonts.
    with rc_context({"pdf.fonttype": 42}), PdfPages(plots.unshared(stem.with_suffix(".pdf"))) as pages:
        for draw in group:
            page = overview([draw])
            page.set_size_inches(5, 3.8)
            pages.savefig(page)
    overview(group).savefig(plots.unshared(stem.with_suffix(".png")), dpi=130)
