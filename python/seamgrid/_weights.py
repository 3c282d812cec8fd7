"""Fitting a graph's weights to the compiler's range. Only their ratios matter (docs/python.md)."""

import bisect
import math
import statistics
from collections import Counter
from collections.abc import Callable, Iterable, Mapping

_MEDIAN_WEIGHT = math.log(99)  # That of a 1% error.
_HEAVIEST_KEPT = 20.99  # The compiler may leave out an edge that weighs over 21.
_RANGE = 50  # Of the compiled weights.
_LEAST_COMPILED = 2  # The compiler adds it to every weight.
_COMPILED_STEP = _HEAVIEST_KEPT / (_LEAST_COMPILED * (_RANGE - 1))  # In log-odds, when the range is full.
_LEAP = 12  # Weights that lie further apart may be of different kinds.
# The heaviest compiled weight below a doubtful leap. Less blurs the ratios, and more makes erasures costly.
_TOP_OF_JOINED, _TOP_OF_SCATTERED = 15, 10
_NEARLY_ALL = 0.95  # Scattered erasures that a code can bear leave more of their nodes in islands.
_HUGE_LEAP = 10_000  # Erasures that differ lie closer than this to the other weights.

Ends = tuple[int, int]  # The boundary is -1.


def to_log_odds(weights: Mapping[Ends, float]) -> Callable[[float], float]:
    sizes, top = _without_forbidden(weights)
    if top:
        return _across_doubtful_leap(weights.values(), sizes[-1], top)
    heaviest = sizes[bisect.bisect(sizes, 16 * sizes[len(sizes) * 3 // 4]) - 1]
    scale = min(_MEDIAN_WEIGHT / statistics.median(sizes), _HEAVIEST_KEPT / heaviest)
    limit = _RANGE * heaviest
    if _lie_among_erasures(weights, heaviest):
        # The others need the whole range, or they fill before a cluster has crossed its erasure.
        limit = _LEAP * heaviest
        scale = max(scale, _HEAVIEST_KEPT / max(s for s in map(abs, weights.values()) if s <= limit))

    def convert(weight: float) -> float:
        if abs(weight) > limit:
            return math.copysign(max(scale * abs(weight), 4 * _HEAVIEST_KEPT), weight)
        return math.copysign(min(scale * abs(weight), _HEAVIEST_KEPT), weight)

    return convert


def _across_doubtful_leap(weights: Iterable[float], below: float, top: int) -> Callable[[float], float]:
    """The lighter weights keep their ratios when compiled, and stay far lighter. That suits either meaning."""
    above = statistics.median_low(size for size in map(abs, weights) if below < size < math.inf)

    def size_of(size: float) -> float:
        if size <= below:
            return _COMPILED_STEP * max(top * size / below - _LEAST_COMPILED, 0.1)  # 0 would lose the sign.
        if size <= _LEAP * above:
            return _HEAVIEST_KEPT * min(max(size / above, 0.5), 1)
        return _HEAVIEST_KEPT * size / above

    return lambda weight: math.copysign(size_of(abs(weight)), weight)


def _without_forbidden(weights: Mapping[Ends, float]) -> tuple[list[float], int | None]:
    """The sorted sizes, up to the first leap whose lighter side can stand alone and has ratios to lose.

    Erasures lie below a leap too, and may differ. So a minority must show more: that it has no need of the
    other edges, or that their weight is only a mark. If that mark is in doubt, it also gives the last
    size's compiled weight.
    """
    sizes = sorted(abs(weight) for weight in weights.values() if 0 < abs(weight) < math.inf) or [1]
    for count in range(max(len(sizes) // 4, 1), len(sizes)):
        if sizes[count] <= _LEAP * sizes[count - 1] or _are_alike(sizes[:count]):
            continue
        if 2 * count > len(sizes):
            return sizes[:count], None
        lighter = {ends for ends, weight in weights.items() if abs(weight) < sizes[count]}
        is_apart = _nodes(lighter).isdisjoint(_nodes(weights.keys() - lighter))
        if (is_apart or _are_alike(sizes[count:])) and (joined := _joined_share(lighter)) > 0.5:
            if is_apart or sizes[count] > _HUGE_LEAP * sizes[count - 1]:
                return sizes[:count], None
            return sizes[:count], _TOP_OF_JOINED if joined > _NEARLY_ALL else _TOP_OF_SCATTERED
    return sizes, None


def _lie_among_erasures(weights: Mapping[Ends, float], heaviest: float) -> bool:
    """Whether over a third of the ordinary edges touch a far lighter one at both ends."""
    erased = {node for ends, weight in weights.items() if _LEAP * abs(weight) < heaviest for node in ends}
    ordinary = [ends for ends, weight in weights.items() if heaviest / _LEAP <= abs(weight) <= heaviest]
    return 3 * sum(map(erased.issuperset, ordinary)) > len(ordinary)


def _are_alike(sizes: list[float]) -> bool:
    return sizes[len(sizes) * 9 // 10] <= 1.2 * sizes[len(sizes) // 10]


def _nodes(edges: Iterable[Ends]) -> set[int]:
    return {node for ends in edges for node in ends if node >= 0}


def _joined_share(edges: Iterable[Ends]) -> float:
    """How many of the edges' nodes lie in the largest component, which may hold the boundary."""
    parents: dict[int, int] = {}

    def root(node: int) -> int:
        while (parent := parents.setdefault(node, node)) != node:
            parents[node] = parents[parent]
            node = parents[node]
        return node

    for low, high in edges:
        parents[root(low)] = root(high)
    return max(Counter(map(root, list(parents))).values()) / len(parents)
