"""Fitting a graph's weights to the compiler's range. Only their ratios matter (docs/python.md)."""

import math
import statistics
from collections.abc import Mapping

from seamgrid._threshold import Ends, Sizes, components, threshold_weight

_MEDIAN_LOG_ODDS = math.log(99)  # That of a 1% error. Stored models depend on it.
_CLOSE = 12  # Weights no further below the median need no other scale.
_HEAVIEST_KEPT = 20.99  # The compiler may leave out an edge that weighs over 21.
_FORBIDDEN = 4 * _HEAVIEST_KEPT  # It leaves out these at any scale.
_ADDED_SHARE = 2 / 100  # It adds this much of its range to every weight.
# In threshold weights. In a code below its threshold, the edges past these are rarer than 1% and 10⁻⁵.
_EXACT_UP_TO, _KEPT_UP_TO = 2, 5
# The median's unit blurs the weights that are this far below it, so they must be few.
_LIGHT, _FEW = 2.5, 0.05
_LARGEST = 1e290  # No threshold overflows.


def to_log_odds(weights: Sizes, fault_ids: Mapping[Ends, frozenset[int]]) -> dict[Ends, float]:
    sizes = {ends: abs(weight) for ends, weight in weights.items() if abs(weight) < math.inf}
    positive = [size for size in sizes.values() if size] or [1]
    median = statistics.median(positive)
    scale = _MEDIAN_LOG_ODDS / median
    if median <= _CLOSE * min(positive) and scale * max(positive) <= _HEAVIEST_KEPT:
        return {ends: scale * weight for ends, weight in weights.items()}
    fitted = dict(weights)
    for part in components({ends: min(size, _LARGEST) for ends, size in sizes.items()}):
        if threshold := threshold_weight(part, fault_ids):
            for ends, size in _fit(part, threshold, scale).items():
                fitted[ends] = math.copysign(size, weights[ends])
    return fitted


def _fit(sizes: Sizes, threshold: float, scale: float) -> dict[Ends, float]:
    """The median's scale stands if it suits the weights that matter. Otherwise they get the whole range."""
    limit = _KEPT_UP_TO * threshold
    kept = [size for size in sizes.values() if size <= limit]
    top = min(max(kept), _EXACT_UP_TO * threshold)
    light = sum(_LIGHT * scale * size < _MEDIAN_LOG_ODDS for size in kept)
    if scale * top <= _HEAVIEST_KEPT and light <= _FEW * len(kept):
        return {
            ends: min(scale * size, _HEAVIEST_KEPT) if size <= limit else scale * size
            for ends, size in sizes.items()
        }

    def fit(size: float) -> float:
        share = size / threshold / _EXACT_UP_TO
        if size > limit:
            return max(_HEAVIEST_KEPT * share, _FORBIDDEN)
        added = _ADDED_SHARE * top / threshold / _EXACT_UP_TO
        # 0 would lose the sign.
        return _HEAVIEST_KEPT * max(min(share, 1) - added, share / 100) / (1 - _ADDED_SHARE)

    return {ends: fit(size) for ends, size in sizes.items()}
