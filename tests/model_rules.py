"""docs/models.md as plain code over an unrolled model. It shares nothing with the compiler."""

import math
from collections import defaultdict
from dataclasses import dataclass, field
from functools import reduce
from itertools import pairwise, permutations

import stim

Ends = tuple[int, int]  # The second is -1 for the boundary.


@dataclass
class Graph:
    starts: list[int]  # Each round's first detector, and then the total.
    edges: dict[Ends, tuple[int, frozenset[int], bool]]  # Weight, observables, and whether it is likely.
    partners: dict[tuple[Ends, Ends], int]
    window: tuple[int, int] = field(compare=False)


def combined(chances: list[float]) -> float:
    return reduce(lambda p, q: p * (1 - q) + q * (1 - p), sorted(chances), 0)


def pieces_of(error: stim.DemInstruction) -> dict[Ends, frozenset[int]]:
    pieces: dict[Ends, frozenset[int]] = {}
    loose: frozenset[int] = frozenset()
    for group in error.target_groups():
        odd = {target for target in group if group.count(target) % 2}
        detectors = sorted(target.val for target in odd if target.is_relative_detector_id())
        observables = frozenset(target.val for target in odd if target.is_logical_observable_id())
        ends = (*detectors, -1)[:2]
        if detectors and ends not in pieces:
            pieces[ends] = observables
        else:
            loose ^= observables ^ pieces.pop(ends, frozenset())
    if pieces:
        pieces[next(iter(pieces))] ^= loose
    return pieces


def layer_starts(dem: stim.DetectorErrorModel, edges: list[Ends]) -> list[int]:
    total = dem.num_detectors

    def reach(cut: int) -> int:
        return max([cut, *(v + 1 for u, v in edges if u < cut)])

    coordinates = dem.get_detector_coordinates()
    for axis in reversed(range(min([6, *map(len, coordinates.values())]))):
        times = [coordinates[detector][axis] for detector in range(total)]
        starts = [0, *(cut for cut in range(1, total) if times[cut] != times[cut - 1])]
        if len(starts) > 1 and times == sorted(times) and all(reach(a) <= b for a, b in pairwise(starts)):
            return starts

    starts = [0]
    while (first := max(reach(starts[-1]), starts[-1] + 1)) < total:
        cuts = range(first if starts[-1] else math.ceil(reach(1) / 3), max(reach(first), first + 1))
        shortest = {cut: min((v - u for u, v in edges if u < cut <= v), default=math.inf) for cut in cuts}
        half = max(shortest.values()) / 2
        starts.append(next(cut for cut in cuts if shortest[cut] == math.inf or shortest[cut] > half))
    return starts


def cost(p: float) -> int:
    return round(1024 * abs(math.log((1 - p) / p)))


def window(graph: Graph) -> tuple[int, int]:
    """Not the default: a core and a buffer that give short shots several junctions, if they can have any."""
    depths, observed = [], []
    for begin, end in pairwise(graph.starts[2:-1]):
        edges = [(u, v) for (u, v), edge in graph.edges.items() if begin <= u < end and v < end and edge[0]]

        def hops(sources: set[int], edges: list[Ends] = edges) -> dict[int, int]:
            found, depth = {}, 0
            while sources:
                depth += 1
                found |= dict.fromkeys(sources, depth)
                sources = {v for edge in edges for u, v in permutations(edge) if u in sources} - {-1, *found}
            return found

        depth = hops({u for u, v in edges if v == -1})
        if len(depth) < end - begin:
            return 0, 0
        depths += depth.values()
        observed += [depth[u] for u in hops({u for u, v in edges if graph.edges[u, v][1]})]
    greatest = max(observed or depths, default=0)
    return (4 * (2 * greatest + 1), greatest + 1) if greatest else (0, 0)


def compile_graph(dem: stim.DetectorErrorModel) -> Graph:
    chances: dict[Ends, dict[frozenset[int], list[float]]] = defaultdict(lambda: defaultdict(list))
    shared: dict[tuple[Ends, Ends], list[float]] = defaultdict(list)
    for error in dem.flattened():
        if error.type == "error" and (p := error.args_copy()[0]):
            pieces = pieces_of(error)
            for ends, observables in pieces.items():
                chances[ends][observables].append(p)
            for pair in permutations(pieces, 2):
                shared[pair].append(p)
    by_set = {
        ends: {s: combined(sets[s]) for s in sorted(sets, key=sorted)} for ends, sets in chances.items()
    }
    edges = {ends: p for ends, sets in by_set.items() if (p := combined(list(sets.values())))}

    layers = layer_starts(dem, list(edges))
    starts = [*(layers[:-1] or layers), dem.num_detectors]
    round_of = [r for r, (begin, end) in enumerate(pairwise(starts)) for _ in range(begin, end)]
    samples = {
        (cost(p), u - starts[round_of[u]], v - starts[round_of[u]] if v >= 0 else -1)
        for (u, v), p in edges.items()
        if p < 1
    }
    costs = sorted(sample[0] for sample in samples)
    costs = [c for c in costs if c <= 21 * 1024] or costs or [1]
    scale = max(costs[-1 - len(costs) // 100], 1)

    def weight(p: float) -> int:
        return 0 if p == 1 else min(max((64 * cost(p) + scale) // (2 * scale), 1), 32)

    graph = Graph(starts, {}, {}, (0, 0))
    for ends, p in edges.items():
        graph.edges[ends] = (weight(p), max(by_set[ends], key=by_set[ends].__getitem__), p > 0.5)
    for (a, b), together in shared.items():
        if not (0 < edges.get(a, 0) <= 0.5 and 0 < edges.get(b, 0) <= 0.5 and combined(together)):
            continue
        lowered = weight(min(0.5, combined(together) / edges[a]))
        if abs(round_of[a[0]] - round_of[b[0]]) <= 1 and lowered < graph.edges[b][0]:
            graph.partners[a, b] = lowered
    graph.window = window(graph)
    return graph
