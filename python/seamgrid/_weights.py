"""Fitting a graph's weights to the compiler's range. Only their ratios matter (docs/python.md)."""

import bisect
import math
import statistics
from collections import Counter
from collections.abc import Callable, Iterable, Mapping

_MEDIAN_WEIGHT = math.log(99)  # That of a 1% error.
_HEAVIEST_KEPT = 20.99  # The compiler may leave out an edge that weighs over 21.
_RANGE = 50  # Of the compiled weights.
_HUGE_LEAP = 10_000  # Erasures that differ lie closer than this to the other weights.

Ends = tuple[int, int]  # The boundary is -1.


def to_log_odds(weights: Mapping[Ends, float]) -> Callable[[float], float]:
    sizes = _without_forbidden(weights)
    heaviest = sizes[bisect.bisect(sizes, 16 * sizes[len(sizes) * 3 // 4]) - 1]
    scale = min(_MEDIAN_WEIGHT / statistics.median(sizes), _HEAVIEST_KEPT / heaviest)

    def convert(weight: float) -> float:
        if abs(weight) > _RANGE * heaviest:
            return math.copysign(max(scale * abs(weight), 4 * _HEAVIEST_KEPT), weight)
        return math.copysign(min(scale * abs(weight), _HEAVIEST_KEPT), weight)

    return convert


def _without_forbidden(weights: Mapping[Ends, float]) -> list[float]:
    """The sorted sizes, up to the first leap whose lighter side can stand alone and has ratios to lose.

    Erasures lie below a leap too, and may differ. So a minority must show more: that it has no need of the
    other edges, or that their weight is only a mark.
    """
    sizes = sorted(abs(weight) for weight in weights.values() if 0 < abs(weight) < math.inf) or [1]
    for count in range(max(len(sizes) // 4, 1), len(sizes)):
        if sizes[count] <= 12 * sizes[count - 1] or _are_alike(sizes[:count]):
            continue
        if 2 * count > len(sizes):
            return sizes[:count]
        lighter = {ends for ends, weight in weights.items() if abs(weight) < sizes[count]}
        is_apart = _nodes(lighter).isdisjoint(_nodes(weights.keys() - lighter))
        is_mark = sizes[count] > _HUGE_LEAP * sizes[count - 1] and _are_alike(sizes[count:])
        if (is_apart or is_mark) and _is_mostly_joined(lighter):
            return sizes[:count]
    return sizes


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
