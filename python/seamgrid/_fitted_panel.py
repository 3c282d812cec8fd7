"""A panel of curves with their fits, or the reasons why they have none."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from seamgrid._curves import Panel, rivals, why_apart
from seamgrid._fits import Suppression, Threshold, Unsupported
from seamgrid._points import Point, version_of

Fit = TypeVar("Fit", Threshold, Suppression)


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
