"""Fitting a graph's weights to the compiler's range. Only their ratios matter (docs/python.md)."""

import bisect
import math
import statistics
from collections import Counter
from collections.abc import Callable, Iterable, Mapping

_MEDIAN_WEIGHT = math.log(99)  # That of a 1% error.
_HEAVIEST_KEPT = 20.99  # The compiler may leave out an edge that weighs over 21.
_RANGE = 50  # Of the compiled weights.
_DOUBTFUL_LEAP = 6  # More would blur the lighter weights, and less would make erasures costly.
_HEAVIEST_LOG_ODDS = 50  # Of an error that someone expects to see. It decides only what ratios can't.
_HUGE_LEAP = 10_000  # Erasures that differ lie closer than this to the other weights.

Ends = tuple[int, int]  # The boundary is -1.


def to_log_odds(weights: Mapping[Ends, float]) -> Callable[[float], float]:
    sizes, may_be_erasures = _without_forbidden(weights)
    if (
        may_be_erasures
    ):  # They keep their ratios, and stay far lighter than the rest. That suits either meaning.
        rise = _HEAVIEST_KEPT / (_DOUBTFUL_LEAP * sizes[-1])
        return lambda weight: math.copysign(min(rise * abs(weight), _HEAVIEST_KEPT), weight)
    heaviest = sizes[bisect.bisect(sizes, 16 * sizes[len(sizes) * 3 // 4]) - 1]
    scale = min(_MEDIAN_WEIGHT / statistics.median(sizes), _HEAVIEST_KEPT / heaviest)

    def convert(weight: float) -> float:
        if abs(weight) > _RANGE * heaviest:
            return math.copysign(max(scale * abs(weight), 4 * _HEAVIEST_KEPT), weight)
        return math.copysign(min(scale * abs(weight), _HEAVIEST_KEPT), weight)

    return convert


def _without_forbidden(weights: Mapping[Ends, float]) -> tuple[list[float], bool]:
    """The sorted sizes, up to the first leap whose lighter side can stand alone and has ratios to lose.

    Erasures lie below a leap too, and may differ. So a minority must show more: that it has no need of the
    other edges, or that their weight is only a mark. Also says whether that mark is in doubt.
    """
    sizes = sorted(abs(weight) for weight in weights.values() if 0 < abs(weight) < math.inf) or [1]
    for count in range(max(len(sizes) // 4, 1), len(sizes)):
        if sizes[count] <= 12 * sizes[count - 1] or _are_alike(sizes[:count]):
            continue
        if 2 * count > len(sizes):
            return sizes[:count], False
        lighter = {ends for ends, weight in weights.items() if abs(weight) < sizes[count]}
        is_apart = _nodes(lighter).isdisjoint(_nodes(weights.keys() - lighter))
        if (is_apart or _are_alike(sizes[count:])) and _is_mostly_joined(lighter):
            if is_apart or sizes[count] > _HUGE_LEAP * sizes[count - 1]:
                return sizes[:count], False
            if sizes[count] > _HEAVIEST_LOG_ODDS:
                return sizes[:count], True
    return sizes, False


def _are_alike(sizes: list[float]) -> bool:
    return sizes[len(sizes) * 9 // 10] <= 1.2 * sizes[len(sizes) // 10]


def _nodes(edges: Iterable[Ends]) -> set[int]:
    return {node for ends in edges for node in ends if node >= 0}


def _is_mostly_joined(edges: Iterable[Ends]) -> bool:
    """Whether one component, which may hold the boundary, has over half of the edges' ends."""
    parents: dict[int, int] = {}

    def root(node: int) -> int:
        while (parent := parents.setdefault(node, node)) != node:
            parents[node] = parents[parent]
            node = parents[node]
        return node

    for low, high in edges:
        parents[root(low)] = root(high)
    return 2 * max(Counter(map(root, list(parents))).values()) > len(parents)
