"""Projects a rate to larger distances than were run. journal/decisions/projections.md has the evidence.

Rates follow A d^power / Λ^(d/2) better than any straight line, but a sweep can't measure the power that will
hold far beyond its distances. So an interval covers the fits with every plausible one.
"""

import math
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from itertools import pairwise

import numpy as np

from seamgrid._fits import Count, Floats, Law, Suppression, Unsupported, fit_law, measured
from seamgrid._points import Z_95, Interval

TARGET_RATES = (1e-6, 1e-9, 1e-12)
# No projection can see a floor that lies below all measured rates.
IF_NO_FLOOR = "if no floor"

# The least, the usual and the most. A shot of unknown length may have d rounds, or a fixed number.
_POWERS = {"round": (-1.5, -0.5, 1.0), "shot": (-1.5, 0.5, 2.0)}
_POWER_STEP = 0.25
# Smaller distances say less about large ones, however well they are measured.
_LARGEST_DISTANCES = 3
# Below this, a module corrects no error, and follows no such law.
_LEAST_DISTANCE = 3
# Above this, rates per shot bend towards their plateau.
_MOST_PER_SHOT = 0.1
_SEARCHED_DISTANCES = np.geomspace(1, 1e5, 2000)


@dataclass(frozen=True)
class Projection:
    largest: float  # Of the distances that were measured.
    step: float  # From one distance to the next that follows the same law.
    usual: Law
    laws: list[Law]

    def _log_rates(self, distances: Floats) -> tuple[Floats, Floats, Floats]:
        """The value, and the low and high ends."""
        return (
            self.usual.log_rates(distances),
            np.min([law.log_rates(distances, -Z_95) for law in self.laws], axis=0),
            np.max([law.log_rates(distances, Z_95) for law in self.laws], axis=0),
        )

    def further(self, times: float) -> int:
        """The first distance of this law that is so many times the largest."""
        return round(self.largest + self.step * math.ceil((times - 1) * self.largest / self.step))

    def rate_at(self, distance: float) -> Interval:
        return Interval(*(math.exp(min(end[0], 0)) for end in self._log_rates(np.array([distance], float))))

    def distance_for(self, rate: float) -> Interval:
        """The code's distance from which on the rate is this or less."""
        return Interval(
            *(_last_crossing(end, math.log(rate)) for end in self._log_rates(_SEARCHED_DISTANCES))
        )


def _last_crossing(log_rates: Floats, wanted: float) -> float:
    (above,) = np.nonzero(log_rates > wanted)
    if len(above) == 0:
        return 1
    if above[-1] == len(log_rates) - 1:
        raise Unsupported("too near threshold")
    ends = [above[-1] + 1, above[-1]]
    return float(np.interp(wanted, log_rates[ends], _SEARCHED_DISTANCES[ends]))


def _by_parity(counts: Sequence[Count]) -> list[list[Count]]:
    """Odd and even modules follow different laws, even where the code's distance is even for both."""
    usable = [count for count in counts if count.module_distance >= _LEAST_DISTANCE]
    return [[count for count in usable if round(count.module_distance) % 2 == parity] for parity in (0, 1)]


def _largest_alike(counts: Sequence[Count]) -> list[Count]:
    """Those of the largest measured distances, and of any larger ones with fewer errors."""
    usable = [alike for alike in _by_parity(counts) if len(measured(alike)) >= 2]
    if not usable:
        raise Unsupported("too few distances")
    alike = max(usable, key=lambda alike: measured(alike)[-1])
    return [count for count in alike if count.distance >= measured(alike)[-_LARGEST_DISTANCES:][0]]


def project(fit: Suppression) -> Projection:
    """Raises `Unsupported`, in a few words, unless rates surely fall under every plausible law."""
    if not fit.is_below_threshold:
        is_misfit = fit.misfit.is_poor and fit.law.factor.value > fit.lengthening
        raise Unsupported("no one law" if is_misfit else "not surely below threshold")
    counts = _largest_alike(
        [
            count
            for count in fit.counts
            if fit.unit == "round" or count.errors <= _MOST_PER_SHOT * count.exposure
        ]
    )
    return _fit_laws(counts, fit.unit)


def interpolate(fit: Suppression, rate: float) -> Interval | None:
    """The code's distance for a rate, from the two nearest that were measured on either side of it.

    Any law fits two points, even if a floor has set in between them. So the interval is their whole span,
    unless a third distance bears the law out.
    """

    def is_above(distance: float) -> bool:
        here = [count for count in fit.counts if count.distance == distance]
        return sum(count.errors for count in here) > rate * sum(count.exposure for count in here)

    pairs = [
        (near, far, measured(alike))
        for alike in _by_parity(fit.counts)
        for near, far in pairwise(measured(alike))
        if is_above(near) and not any(is_above(d) for d in measured(alike) if d >= far)
    ]
    if not pairs:
        return None
    near, far, distances = min(pairs, key=lambda pair: pair[1] - pair[0])

    def through(*chosen: float) -> Interval:
        return _fit_laws([count for count in fit.counts if count.distance in chosen], fit.unit).distance_for(
            rate
        )

    try:
        between = through(near, far)
    except Unsupported:
        return None
    check = Interval(between.value, near, far)
    before, beyond = [d for d in distances if d < near], [d for d in distances if d > far]
    with suppress(Unsupported):
        if beyond:
            check = through(near, far, beyond[0])
        elif before:
            # A floor may still hold the last rate up. The earlier two say where the crossing would then lie.
            floorless = max(through(before[-1], near).low, near)
            check = through(before[-1], near, far)
            check = replace(check, low=min(check.low, floorless))
    return Interval(between.value, min(between.low, check.low), max(between.high, check.high))


def _fit_laws(counts: Sequence[Count], unit: str) -> Projection:
    least, usual, most = _POWERS[unit]
    laws = {
        power: fit_law(counts, power) for power in np.arange(least, most + _POWER_STEP, _POWER_STEP).tolist()
    }
    misfit = min((law.misfit for law in laws.values()), key=lambda misfit: misfit.chi_squared)
    if misfit.is_poor:
        raise Unsupported("no one law")
    widened = [law.widened(misfit) for law in laws.values()]
    if any(law.factor.low <= 1 for law in widened):
        raise Unsupported("too near threshold")
    step = 2 * counts[0].distance / counts[0].module_distance
    return Projection(measured(counts)[-1], step, laws[usual], widened)
