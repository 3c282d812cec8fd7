"""Fits a threshold, and the suppression of errors with distance.

journal/decisions/analysis.md has the reasons.
"""

import math
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from seamgrid._points import Z_95, Interval, Point, grouped

Floats = NDArray[np.float64]

# With fewer errors, the logarithm of a rate is far from normal.
_LEAST_ERRORS = 10
# A polynomial holds only near the crossing, so each curve gives it this many points on either side.
_POINTS_A_SIDE = 3
# A misfit of this many standard deviations is no longer taken for chance.
_POOR_FIT = 3


class Unsupported(Exception):
    """The data can't support a fit. The message says what is lacking."""


@dataclass(frozen=True)
class Misfit:
    chi_squared: float
    freedom: int

    @property
    def widening(self) -> float:
        """By how much the variances must grow for the model to explain the data."""
        return max(self.chi_squared / self.freedom, 1) if self.freedom > 0 else 1

    @property
    def is_poor(self) -> bool:
        if self.freedom <= 0:
            return False
        spread = 2 / (9 * self.freedom)  # Wilson and Hilferty: the cube root of chi squared is near normal.
        return bool(np.cbrt(self.chi_squared / self.freedom) > 1 - spread + _POOR_FIT * math.sqrt(spread))


@dataclass(frozen=True)
class Threshold:
    noise: Interval
    distances: list[float]
    misfit: Misfit
    uses_estimates: bool


@dataclass(frozen=True)
class _Curve:
    """One distance's logarithm of the logical flips in a shot, which has no plateau, against the noise."""

    x: Floats
    y: Floats
    sigma: Floats

    def mirrored(self) -> "_Curve":
        return _Curve(-self.x[::-1], self.y[::-1], self.sigma[::-1])

    def near(self, x: float, points_a_side: int) -> "_Curve":
        middle = int(np.searchsorted(self.x, x))
        part = slice(max(middle - points_a_side, 0), middle + points_a_side)
        return _Curve(self.x[part], self.y[part], self.sigma[part])


def _curve(points: Sequence[Point], key: str) -> _Curve:
    rows = sorted(
        (math.log(point.metadata[key]), math.log(flips.value), math.log(flips.high / flips.low) / (2 * Z_95))
        for point in points
        if point.evidence >= _LEAST_ERRORS and point.metadata[key] > 0 and (flips := point.flips_per_shot())
    )
    return _Curve(*np.array(rows).reshape(-1, 3).T)


def _rough_crossing(curves: dict[float, _Curve]) -> float:
    """The first place at which a larger distance stops helping."""
    grid, slopes = [], []
    for x in np.unique(np.concatenate([curve.x for curve in curves.values()])):
        here = {d: np.interp(x, c.x, c.y) for d, c in curves.items() if c.x[0] <= x <= c.x[-1]}
        if len(here) > 1:
            grid.append(x)
            slopes.append(np.polyfit(list(here), list(here.values()), 1)[0])
    for i in range(len(grid) - 1):
        if slopes[i] < 0 <= slopes[i + 1]:
            return float(np.interp(0, slopes[i : i + 2], grid[i : i + 2]))
    if not slopes:
        raise Unsupported("the distances share no range of noise")
    raise Unsupported(f"the curves don't cross: try {'higher' if slopes[-1] < 0 else 'lower'} noise")


def _misfit_at(curves: Sequence[_Curve], crossing: float) -> Misfit:
    """Of a polynomial for each curve, when all must meet there."""
    counts = [len(np.unique(curve.x)) for curve in curves]
    degrees = [1 if count == 2 else 2 if count < 5 else 3 for count in counts]
    sigma = np.concatenate([curve.sigma for curve in curves])
    design = np.zeros((len(sigma), 1 + sum(degrees)))
    design[:, 0] = 1
    row, column = 0, 1
    for curve, degree in zip(curves, degrees, strict=True):
        powers = np.vander(curve.x - crossing, degree + 1, increasing=True)[:, 1:]
        design[row : row + len(curve.x), column : column + degree] = powers
        row, column = row + len(curve.x), column + degree
    design /= sigma[:, None]
    y = np.concatenate([curve.y for curve in curves]) / sigma
    residuals = y - design @ np.linalg.lstsq(design, y, rcond=None)[0]
    return Misfit(float(residuals @ residuals), len(y) - column - 1)


def _fit_crossing(curves: Iterable[_Curve], rough: float, points_a_side: int) -> tuple[Interval, Misfit]:
    """The interval is that of the profile likelihood."""
    parts = (curve.near(rough, points_a_side) for curve in curves)
    near = [curve for curve in parts if curve.x[0] < curve.x[-1]]
    if len(near) < 2:
        raise Unsupported("fewer than two distances have points on both sides of the crossing")

    # Each pass finds the interval on a grid, and the next looks at it more closely.
    low, high = sorted(curve.x[0] for curve in near)[1], sorted(curve.x[-1] for curve in near)[-2]
    for turn in range(3):
        grid = np.linspace(low, high, 41)
        misfits = [_misfit_at(near, crossing) for crossing in grid]
        best = min(range(len(grid)), key=lambda i: misfits[i].chi_squared)
        excess = np.array([misfit.chi_squared - misfits[best].chi_squared for misfit in misfits])
        excess = np.sqrt(excess / misfits[best].widening)
        (inside,) = np.nonzero(excess <= Z_95)
        if turn == 0 and (inside[0] == 0 or inside[-1] == len(grid) - 1):
            raise Unsupported(
                "the crossing may lie outside the noises that were run: add shots, or a wider range"
            )
        before, after = max(inside[0] - 1, 0), min(inside[-1] + 1, len(grid) - 1)
        low, high = grid[before], grid[after]
    ends = [
        np.interp(Z_95, excess[[a, b]], grid[[a, b]]) for a, b in ((inside[0], before), (inside[-1], after))
    ]
    return Interval(math.exp(grid[best]), *map(math.exp, ends)), misfits[best]


def fit_threshold(points: Sequence[Point], key: str) -> Threshold:
    """Where the distances' rates per shot cross."""
    curves = {
        d: _curve(alike, key) for d, alike in grouped(points, lambda point: point.code_distance).items()
    }
    curves = {d: curve for d, curve in curves.items() if len(np.unique(curve.x)) > 1}
    if len(curves) < 2:
        raise Unsupported(
            f"it takes two distances, each with {_LEAST_ERRORS} errors at two unsaturated noises"
        )
    # A key such as a fidelity or T1 falls as the noise rises, so the fit is against its inverse.
    falls = sum(curve.y[-1] - curve.y[0] for curve in curves.values()) < 0
    if falls:
        curves = {d: curve.mirrored() for d, curve in curves.items()}
    rough = _rough_crossing(curves)
    curves = {d: curve for d, curve in curves.items() if curve.x[0] <= rough <= curve.x[-1]}
    noise, misfit = _fit_crossing(curves.values(), rough, _POINTS_A_SIDE)
    # Where the law is no polynomial, the outer points pull the crossing aside by more than the misfit shows.
    with suppress(Unsupported):
        inner, _ = _fit_crossing(curves.values(), rough, _POINTS_A_SIDE - 1)
        noise = Interval(noise.value, min(noise.low, inner.low), max(noise.high, inner.high))
    if falls:
        noise = Interval(1 / noise.value, 1 / noise.high, 1 / noise.low)
    return Threshold(noise, list(curves), misfit, any(point.runs for point in points))


@dataclass(frozen=True)
class Count:
    """A point as a Poisson count, whose mean is its rate times its exposure."""

    distance: float  # The code's.
    errors: float
    exposure: float
    module_distance: float
    is_estimated: bool = False


def measured(counts: Iterable[Count]) -> list[float]:
    """The distances with enough errors to fix a law, in order."""
    return sorted({count.distance for count in counts if count.errors >= _LEAST_ERRORS / 2})


@dataclass(frozen=True)
class Law:
    """The logarithm of the rate is line[0] + line[1] * distance + power * log(distance)."""

    power: float
    line: Floats
    covariance: Floats
    misfit: Misfit

    def widened(self, misfit: Misfit) -> "Law":
        return replace(self, covariance=self.covariance * misfit.widening)

    @property
    def factor(self) -> Interval:
        """By which the line falls when the distance grows by 2."""
        radius = Z_95 * math.sqrt(self.covariance[1, 1])
        return Interval(*(math.exp(min(2 * (side * radius - self.line[1]), 700)) for side in (0, -1, 1)))

    def log_rates(self, distances: Floats, deviations: float = 0) -> Floats:
        """So many standard deviations above the fit."""
        design = np.vander(distances, 2, increasing=True)
        spread = np.sqrt(np.sum(design @ self.covariance * design, axis=1))
        log_rates: Floats = design @ self.line + self.power * np.log(distances) + deviations * spread
        return log_rates


def fit_law(points: Sequence[Count], power: float) -> Law:
    """A Poisson regression, so that points with few errors or none count for what they say."""
    distances, counts, exposures = np.array([(p.distance, p.errors, p.exposure) for p in points], float).T
    exposures = exposures * distances**power
    design = np.vander(distances, 2, increasing=True)
    # Iteratively reweighted least squares, from the counts themselves.
    means = counts + 0.1
    for _ in range(50):
        information = design.T @ (design * means[:, None])
        line = np.linalg.solve(information, design.T @ (means * np.log(means / exposures) + counts - means))
        means, before = np.maximum(exposures * np.exp(design @ line), 1e-100), means
        if np.allclose(means, before, rtol=1e-12, atol=0):
            break
    deviance = 2 * np.sum(counts * np.log(np.maximum(counts, 1e-100) / means) - counts + means)
    # A point without errors adds twice its mean to the deviance, so one that expects none can't stray.
    misfit = Misfit(max(float(deviance), 0), int(np.sum((counts > 0) | (means >= 0.5))) - 2)
    return Law(power, line, np.linalg.inv(information), misfit)


@dataclass(frozen=True)
class Suppression:
    """Among the distances that were run, the rate falls by the factor Λ whenever the code's grows by 2."""

    unit: str  # "round", or "shot" if the rounds aren't known.
    counts: list[Count]
    law: Law
    # The factor by which shots grew for each 2 of distance. Above the threshold, that alone gives such a Λ.
    lengthening: float

    @property
    def distances(self) -> list[float]:
        return sorted({count.distance for count in self.counts})

    @property
    def misfit(self) -> Misfit:
        return self.law.misfit

    @property
    def uses_estimates(self) -> bool:
        return any(count.is_estimated for count in self.counts)

    @property
    def is_below_threshold(self) -> bool:
        """Whether a larger distance surely makes fewer shots fail."""
        return self.law.factor.low > self.lengthening


def fit_suppression(points: Sequence[Point]) -> Suppression:
    unit = "round" if all(point.rounds for point in points) else "shot"
    counts = []
    for point in points:
        if not (rate := point.estimate(unit)) or point.flag == "saturated":
            continue
        errors = float(point.evidence)
        # The count that would be as precise, were no two flips to cancel.
        if point.errors >= 3 * _LEAST_ERRORS:
            radius = math.log(rate.high / rate.low) / 2
            if point.is_bounded_only and unit == "round":
                radius = math.log(max(rate.high / rate.value, rate.value / rate.low))
            errors = (Z_95 / radius) ** 2
        exposure = errors / rate.value if errors else point.shots * ((unit == "round" and point.rounds) or 1)
        counts.append(Count(point.code_distance, errors, exposure, point.metadata["d"], bool(point.runs)))
    if len(measured(counts)) < 2:
        raise Unsupported(f"it takes two unsaturated distances, each with {_LEAST_ERRORS // 2} errors")
    law = fit_law(counts, power=0)
    rounds = {point.code_distance: (unit == "round" and point.rounds) or 1 for point in points}
    first, *_, last = sorted(count.distance for count in counts)
    lengthening = (rounds[last] / rounds[first]) ** (2 / (last - first))
    return Suppression(unit, counts, law.widened(law.misfit), max(float(lengthening), 1))
