"""Fitting a graph's weights to the compiler's range. Only their ratios matter (docs/python.md).

A logical error crosses the graph. So the weights that decide are those near its *joining weight*, at which
its edges, taken from the lightest on, come to connect most of it.
"""

import math
import statistics
from collections.abc import Callable, Iterable, Iterator, Mapping

_JOINING_LOG_ODDS = math.log(99)  # That of a 1% error.
_JOINING_SHARE = 0.6
_HEAVIEST_KEPT = 20.99  # The compiler may leave out an edge that weighs over 21.
_LEAST_COMPILED, _MOST_COMPILED = 2, 100  # The compiler adds the first to every weight.
_COMPILED_STEP = _HEAVIEST_KEPT / (_MOST_COMPILED - _LEAST_COMPILED)  # In log-odds, when the range is full.
_LEAP = 12  # Weights that lie further apart are of different kinds.
_RANGE = _MOST_COMPILED / _LEAST_COMPILED
_HUGE_LEAP = 10_000  # Erasures that differ lie closer than this to the other weights.
# The heaviest compiled weight below a doubtful leap. Less blurs the ratios, and more makes erasures costly.
_TOP_OF_JOINED, _TOP_OF_SCATTERED = 15, 10
_NEARLY_ALL = 0.95  # Scattered erasures that a code can bear leave more of their nodes in islands.

Ends = tuple[int, int]  # The boundary is -1.
Sizes = Mapping[Ends, float]  # Of the finite weights, lightest first.
Fit = Callable[[float], float]


def to_log_odds(weights: Mapping[Ends, float]) -> Fit:
    finite = ((ends, abs(weight)) for ends, weight in weights.items() if abs(weight) < math.inf)
    fit = _fit(dict(sorted(finite, key=lambda edge: edge[1])))
    return lambda weight: math.copysign(fit(abs(weight)), weight)


def _fit(sizes: Sizes) -> Fit:
    """A minority below a leap may be erasures, or the only edges that can happen."""
    values, erased_below = [size for size in sizes.values() if size], 0.0
    for count in range(1, len(values) // 2 + 1):
        below, above = values[count - 1 : count + 1]
        if above <= _LEAP * below:
            continue
        lighter = {ends: size for ends, size in sizes.items() if size < above}
        joined = max(_largest_components(lighter)) / len({node for ends in lighter for node in ends})
        if joined > 0.5 and count >= len(values) // 4 and not _are_alike(values[:count]):
            is_marked = _are_alike(values[count:])
            is_apart = _nodes(lighter).isdisjoint(_nodes(sizes.keys() - lighter.keys()))
            if is_apart or (is_marked and above > _HUGE_LEAP * below):
                return _in_proportion(lighter, max(erased_below, _joining_weight(lighter)))
            if is_marked:
                top = _TOP_OF_JOINED if joined > _NEARLY_ALL else _TOP_OF_SCATTERED
                return _across_doubtful_leap(below, top, statistics.median_low(values[count:]))
        if joined <= _NEARLY_ALL:
            erased_below = above
    return _in_proportion(sizes, max(erased_below, _joining_weight(sizes)))


def _in_proportion(sizes: Sizes, joining: float) -> Fit:
    scale, limit = _JOINING_LOG_ODDS / joining, _LEAP * joining
    if heavy := _heavy_class(list(sizes.values()), joining):
        scale, limit = _HEAVIEST_KEPT / statistics.median_high(heavy), max(limit, heavy[-1])
    erased = {node for ends, size in sizes.items() if _LEAP * size < joining for node in ends}
    ordinary = {ends: size for ends, size in sizes.items() if joining <= _LEAP * size and size <= limit}
    if 3 * sum(map(erased.issuperset, ordinary)) > len(ordinary):
        # They need the whole range, or they fill before a cluster has crossed its erasure.
        scale = max(scale, _HEAVIEST_KEPT / max(ordinary.values()))
    return lambda size: (
        min(scale * size, _HEAVIEST_KEPT) if size <= limit else max(scale * size, 4 * _HEAVIEST_KEPT)
    )


def _heavy_class(sizes: list[float], joining: float) -> list[float]:
    """Weights past the cap that are worth a smaller scale, as under biased noise.

    They are a tenth of all, and few lie far below the joining weight, where that scale blurs the ratios.
    """
    if not sizes or 2 * sizes[len(sizes) // 10] < joining:
        return []
    reach = _LEAP if _LEAP * sizes[0] < joining else _RANGE  # Erasures must stay cheap.
    heavy = [size for size in sizes if _HEAVIEST_KEPT / _JOINING_LOG_ODDS < size / joining <= reach]
    return heavy if 10 * len(heavy) >= len(sizes) else []


def _across_doubtful_leap(below: float, top: int, above: float) -> Fit:
    """The lighter weights keep their ratios, and stay far lighter. That suits either meaning."""

    def fit(size: float) -> float:
        if size <= below:
            return _COMPILED_STEP * max(top * size / below - _LEAST_COMPILED, 0.1)  # 0 would lose the sign.
        if size <= _LEAP * above:
            return _HEAVIEST_KEPT * min(max(size / above, 0.5), 1)
        return _HEAVIEST_KEPT * size / above

    return fit


def _joining_weight(sizes: Sizes) -> float:
    largest = list(_largest_components(sizes))
    enough = _JOINING_SHARE * max(largest, default=0)
    return next((size for size, n in zip(sizes.values(), largest, strict=True) if size and n >= enough), 1)


def _are_alike(sizes: list[float]) -> bool:
    return sizes[len(sizes) * 9 // 10] <= 1.2 * sizes[len(sizes) // 10]


def _nodes(edges: Iterable[Ends]) -> set[int]:
    return {node for ends in edges for node in ends if node >= 0}


def _largest_components(edges: Iterable[Ends]) -> Iterator[int]:
    """The most nodes that are connected, after each edge. The boundary is a node."""
    parents: dict[int, int] = {}
    counts: dict[int, int] = {}

    def root(node: int) -> int:
        while (parent := parents.setdefault(node, node)) != node:
            parents[node] = parents[parent]
            node = parents[node]
        return node

    largest = 0
    for ends in edges:
        low, high = map(root, ends)
        if low != high:
            parents[low] = high
            counts[high] = counts.get(low, 1) + counts.get(high, 1)
            largest = max(largest, counts[high])
        yield largest
