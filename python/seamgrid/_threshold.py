"""The weight that decides a graph's logical errors, found by percolation (docs/python.md).

At a level t, an edge of weight w is open with chance 1 - (w / t)². That is about the share of its bit that
noise hides, if t is a fixed number of log-odds. So the level at which open edges come to hold a logical
operator marks the code's threshold, in whatever unit its weights are.
"""

import math
import random
import statistics
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping

Ends = tuple[int, int]  # The boundary is -1, and comes second.
Sizes = Mapping[Ends, float]
Flips = Mapping[Ends, int]  # A bit for each logical operator that an edge crosses.

_DRAWS = 9
_JOINED = 0.65  # Of the nodes. It stands for a logical operator where none is known.
_LEAST_SIDE = 1 / 8  # Of the edges to the boundary.


class _Clusters:
    """Union-find, which knows what the path from each node to its root flips."""

    def __init__(self) -> None:
        self._parents: dict[int, tuple[int, int]] = {}
        self._counts: dict[int, int] = {}
        self.largest = 1

    def find(self, node: int) -> tuple[int, int]:
        flips = 0
        while step := self._parents.get(node):
            node = step[0]
            flips ^= step[1]
        return node, flips

    def join(self, ends: Ends, flips: int = 0) -> int:
        """What the cycle that this edge closes flips, or 0."""
        (low, to_low), (high, to_high) = self.find(ends[0]), self.find(ends[1])
        flips ^= to_low ^ to_high
        if low == high:
            return flips
        lows, highs = self._counts.get(low, 1), self._counts.get(high, 1)
        if lows > highs:
            low, high = high, low
        self._parents[low], self._counts[high] = (high, flips), lows + highs
        self.largest = max(self.largest, lows + highs)
        return 0


def components(sizes: Sizes) -> list[dict[Ends, float]]:
    """The boundary joins none. Their edges are sorted, so the order of adding them changes nothing."""
    clusters, parts = _Clusters(), defaultdict[int, dict[Ends, float]](dict)
    for ends in sizes:
        if ends[1] >= 0:
            clusters.join(ends)
    for ends in sorted(sizes):
        parts[clusters.find(ends[0])[0]][ends] = sizes[ends]
    return list(parts.values())


def threshold_weight(sizes: Sizes, fault_ids: Mapping[Ends, frozenset[int]]) -> float:
    """Of one component. It is 0 only if all the weights are."""
    choices = [_observables(sizes, fault_ids), _sides(sizes)]
    flips = next((each for each in choices if _flips_a_cycle(sizes, each)), {})
    nodes, draw = len({node for ends in sizes for node in ends}), random.Random(0).random

    def level() -> float:
        levels = {ends: size / math.sqrt(1 - draw()) for ends, size in sizes.items()}
        clusters, lost, joined = _Clusters(), 0, 0.0
        for ends in sorted(levels, key=levels.__getitem__):
            flipped = clusters.join(ends, flips.get(ends, 0))
            if not levels[ends]:
                lost |= flipped  # No unit saves these.
            elif flipped & ~lost:
                return levels[ends]
            elif not joined and clusters.largest > _JOINED * nodes:
                joined = levels[ends]
                if not flips:
                    break
        return joined

    return statistics.median_low(level() for _ in range(_DRAWS))


def _flips_a_cycle(edges: Collection[Ends], flips: Flips) -> bool:
    clusters = _Clusters()
    return bool(flips) and any(clusters.join(ends, flips.get(ends, 0)) for ends in edges)


def _observables(edges: Collection[Ends], fault_ids: Mapping[Ends, frozenset[int]]) -> Flips:
    """None if the ids name single errors, as a check matrix's do by default: most nodes meet several."""
    marked = {ends: fault_ids[ends] for ends in edges if fault_ids[ends]}
    kinds = Counter(node for node, _ in {(node, ids) for ends, ids in marked.items() for node in ends})
    kinds.pop(-1, None)
    if 2 * sum(count > 1 for count in kinds.values()) > len(kinds):
        return {}
    bits = {fault: bit for bit, fault in enumerate(frozenset().union(*marked.values()))}
    return {ends: sum(1 << bits[fault] for fault in ids) for ends, ids in marked.items()}


def _sides(edges: Collection[Ends]) -> Flips:
    """Edges to the boundary are on one side if their nodes are at most two edges apart."""
    outer, clusters = {low for low, high in edges if high < 0}, _Clusters()
    for ends in edges:
        if ends[1] >= 0 and not outer.isdisjoint(ends):
            clusters.join(ends)
    sides = {node: clusters.find(node)[0] for node in outer}
    wide = [side for side, count in Counter(sides.values()).items() if count >= _LEAST_SIDE * len(outer)]
    if len(wide) < 2 or sum(side in wide for side in sides.values()) < len(outer):
        return {}
    return {(node, -1): 1 << wide.index(side) for node, side in sides.items()}
