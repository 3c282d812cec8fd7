"""What docs/models.md, docs/rule.md and docs/gap.md say of graphs by their ratios, as slow, plain Python."""

import math
from collections import Counter
from collections.abc import Iterable

import numpy as np

BOUNDARY = -1
Ends = tuple[int, int]


def whole_weights(given: dict[Ends, float]) -> dict[Ends, int]:
    """In edge order, and without the edges of infinite weight."""
    sizes = sorted({abs(weight) for weight in given.values()} - {0, math.inf})
    ratios, base, base_ratio = {0.0: 0.0}, sizes[0], 1.0
    for before, size in zip([sizes[0], *sizes], sizes, strict=False):
        if sizes[-1] / sizes[0] > 2**64 and size / before > 2**24:
            base, base_ratio = size, base_ratio * (before / base * 2**24)
        ratios[size] = float(np.float32(size / base * base_ratio))
    return {
        ends: int(ratios[abs(given[ends])] * 2**24) for ends in sorted(given) if abs(given[ends]) in ratios
    }


def odd_ends(edges: Iterable[Ends]) -> set[int]:
    return {end for end, count in Counter(end for ends in edges for end in ends).items() if count % 2} - {-1}


def decode(given: dict[Ends, float], fired: set[int]) -> tuple[set[Ends], Counter[int]] | None:
    """The correction and each vertex's reach, or None if the shot fails."""
    weights, likely = whole_weights(given), {ends for ends, weight in given.items() if weight < 0}
    defects, reach, forest = fired ^ odd_ends(likely), Counter[int](), []
    cluster = {vertex: frozenset([vertex]) for vertex in {BOUNDARY, *defects}.union(*weights)}

    def rate(members: frozenset[int]) -> int:
        count = len(members & defects)
        return 0 if BOUNDARY in members or count % 2 == 0 else math.ceil(64 / count)

    while any((rates := {vertex: rate(members) for vertex, members in cluster.items()}).values()):
        waits = [
            (max(0, -((reach[u] + reach[v] - weight) // (rates[u] + rates[v]))), (u, v))
            for (u, v), weight in weights.items()
            if cluster[u] != cluster[v] and rates[u] + rates[v]
        ]
        if not waits:
            return None
        ticks, (u, v) = min(waits)
        reach.update({vertex: ticks * each for vertex, each in rates.items()})
        cluster |= dict.fromkeys(cluster[u] | cluster[v], cluster[u] | cluster[v])
        forest.append((u, v))

    result = set()
    while forest:
        degrees = Counter(end for ends in forest for end in ends)
        ends, leaf = next((ends, end) for ends in forest for end in ends if end >= 0 and degrees[end] == 1)
        forest.remove(ends)
        if leaf in defects:
            result.add(ends)
            defects ^= set(ends)
    return result ^ likely, reach


def gap(given: dict[Ends, float], reach: Counter[int], flipping: set[Ends]) -> float:
    weights = whole_weights(given)
    states = [(vertex, side) for vertex in set().union(*weights) for side in (0, 1)]
    far = {a: dict.fromkeys(states, math.inf) for a in states}
    for (u, v), weight in weights.items():
        for side in 0, 1:
            a, b = (u, side), (v, side ^ ((u, v) in flipping))
            far[a][b] = far[b][a] = max(0, weight - reach[u] - reach[v])
    for through in states:
        for a in states:
            far[a] = {b: min(far[a][b], far[a][through] + far[through][b]) for b in states}
    slack = min(far[vertex, 0][vertex, 1] for vertex, _ in states)
    return slack if slack == math.inf else round(512 * math.log2(1 + slack / 2**24))
