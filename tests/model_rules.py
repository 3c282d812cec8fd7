"""docs/models.md and docs/internals/compiler.md as plain code, which shares nothing with the compiler."""

import math
from bisect import bisect_right
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from functools import partial, reduce
from itertools import accumulate, combinations, pairwise, permutations

import numpy as np
import stim

Ends = tuple[int, int]  # The second is -1 for the boundary.


HERALDS, A, B = range(3)
RARE = 21 * 1024


@dataclass
class Graph:
    starts: list[int]  # Each round's first detector, and then the total.
    # Each has its weight, its observables, and whether it is likely. A certain one weighs 0.
    edges: dict[Ends, tuple[int, frozenset[int], bool]] = field(default_factory=dict)
    order: list[Ends] = field(default_factory=list)  # Edge order.
    detector_order: list[int] = field(default_factory=list)
    absent: set[Ends] = field(default_factory=set)
    parts: list[int] = field(default_factory=list)  # By detector.
    tangled: set[int] = field(default_factory=set)
    # For the guides: heralds alone, A, B, and both.
    start_weights: dict[Ends, list[int]] = field(default_factory=dict)
    offers: dict[Ends, dict[Ends, int]] = field(default_factory=dict)  # By edge and backer, if they lower it.
    scale: int = field(default=1, compare=False)
    window: tuple[int, int] = field(default=(0, 0), compare=False)
    rivals: list[tuple[Ends, int, frozenset[int]]] = field(
        default_factory=list, compare=False
    )  # With weights.


Error = tuple[float, list[Ends]]


class Sets:
    def __init__(self) -> None:
        self.parents: dict[object, object] = {}

    def __getitem__(self, member: object) -> object:
        while (parent := self.parents.get(member, member)) != member:
            self.parents[member] = self.parents.get(parent, parent)
            member = parent
        return member

    def join(self, a: object, b: object) -> None:
        low, high = sorted((self[a], self[b]))
        self.parents[high] = low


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


def layer_starts(dem: stim.DetectorErrorModel, edges: list[Ends]) -> tuple[list[int], int | None]:
    """Also the coordinate that is time, if any."""
    total, reach = dem.num_detectors, partial(reach_of, edges)
    coordinates, longest, by_axis = (
        dem.get_detector_coordinates(),
        max((v - u for u, v in edges), default=0),
        {},
    )
    for axis in reversed(range(min([6, *map(len, coordinates.values())]))):
        times = [coordinates[detector][axis] for detector in range(total)]
        starts = [0, *(cut for cut in range(1, total) if times[cut] != times[cut - 1])]
        if len(starts) > 1 and times == sorted(times) and all(reach(a) <= b for a, b in pairwise(starts)):
            is_crossed = any(reach(cut) > cut for cut in starts)
            in_phases = sum(size for size in Counter(times).values() if size > 4 * longest)
            if not is_crossed or in_phases <= total / 2:
                by_axis[axis] = starts
    if by_axis:
        time = max(by_axis, key=lambda axis: len(by_axis[axis]))
        return by_axis[time], time
    starts = starts_by_edges(edges, total)
    joined = sorted({end for edge in edges if edge[1] != -1 for end in edge})
    if joined and 16 < joined[0] <= 2**20:
        place = {detector: at for at, detector in enumerate(joined)}
        cuts = starts_by_edges([(place[u], place[v]) for u, v in edges if v != -1], len(joined))
        starts = [0, *(joined[cut - 1] + 1 for cut in cuts[1:])]
    return starts, None


def reach_of(edges: list[Ends], cut: int) -> int:
    return max([cut, *(v + 1 for u, v in edges if u < cut)])


def starts_by_edges(edges: list[Ends], total: int) -> list[int]:
    starts, reach = [0], partial(reach_of, edges)
    while (first := max(reach(starts[-1]), starts[-1] + 1)) < total:
        cuts = range(first if starts[-1] else math.ceil(reach(1) / 3), max(reach(first), first + 1))
        shortest = {cut: min((v - u for u, v in edges if u < cut <= v), default=math.inf) for cut in cuts}
        half = max(shortest.values()) / 2
        starts.append(next(cut for cut in cuts if shortest[cut] == math.inf or shortest[cut] > half))
    return starts


def cost(p: float) -> int:
    return round(1024 * abs(math.log((1 - p) / p)))


def is_rare(p: float) -> bool:
    return p == 1 or cost(p) > RARE


def window(graph: Graph) -> tuple[int, int]:
    """Not the default: a core and a buffer that give short shots several junctions, if they can have any."""
    depths, observed = [], []
    for begin, end in pairwise(graph.starts[2:-1]):
        edges = [(u, v) for u, v in graph.edges.keys() - graph.absent if begin <= u < end and v < end]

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


def counted_edges(chances: dict[Ends, float], starts: list[int]) -> set[Ends]:
    first = {}
    for (u, v), p in sorted(chances.items()):
        start = starts[bisect_right(starts, u) - 1]
        if 0 < p < 1:
            first.setdefault((cost(p), u - start, v - start if v >= 0 else -1), (u, v))
    return set(first.values())


def split_edges(
    chances: dict[Ends, float],
    observables: dict[Ends, frozenset[int]],
    errors: list[Error],
    counted: set[Ends],
) -> set[Ends]:
    def is_loose(edge: Ends) -> bool:
        a, b = ((end, -1) for end in edge)
        return (
            chances[edge] < 8 * min(chances.get(a, 0), chances.get(b, 0))
            and max(chances[edge], chances[a], chances[b]) <= 0.5
            and observables[a] ^ observables[b] == observables[edge]
        )

    inner = [edge for edge, p in chances.items() if edge[1] >= 0 and not is_rare(p)]
    loose, sets = set(filter(is_loose, inner)), Sets()
    for edge in set(inner) - loose:
        sets.join(*edge)
    for edge in sorted(loose, key=lambda edge: (cost(chances[edge]), edge)):
        if sets[edge[0]] != sets[edge[1]]:
            sizes = Counter(sets[u] for u, _ in counted)
            if 4 * min(sizes[sets[end]] for end in edge) <= len(counted):
                sets.join(*edge)
    left = {(u, v) for u, v in loose if sets[u] != sets[v]}
    joined = {frozenset(sets[end] for end in edge) for edge in left}
    crossing = sum(
        p
        for p, pieces in errors
        if pieces[0] in counted
        and any({sets[a[0]], sets[b[0]]} in joined for a, b in combinations(pieces, 2))
    )
    return left if sum(chances[edge] for edge in left & counted) < crossing else set()


def rewritten(
    error: Error, chances: dict[Ends, float], observables: dict[Ends, frozenset[int]], split: set[Ends]
) -> Error:
    """After splitting and rejoining."""
    p, pieces = error[0], []
    for piece in filter(chances.__contains__, error[1]):
        for edge in [(end, -1) for end in piece] if piece in split else [piece]:
            pieces.remove(edge) if edge in pieces else pieces.append(edge)
    for a, b in combinations([piece for piece in pieces if piece[1] < 0 and p <= 0.5], 2):
        edge = min(a[0], b[0]), max(a[0], b[0])
        is_free = a in pieces and b in pieces and edge not in pieces and edge not in split
        if (
            is_free
            and observables.get(edge) == observables[a] ^ observables[b]
            and not is_rare(chances[edge])
        ):
            pieces[pieces.index(a)] = edge
            pieces.remove(b)
    return min(p, 1 - p), pieces


def scale_of(chances: list[float]) -> int:
    """From the counted edges' probabilities."""
    chances = sorted(chances, key=cost)
    enough = 0.99 * sum(chances)
    least = next((cost(p) for p, held in zip(chances, accumulate(chances), strict=True) if held >= enough), 1)
    return max(least, least_scale(chances))


def least_scale(chances: list[float]) -> int:
    return max([1, *(-(-30 * cost(p) // 98) for p in chances if cost(p) <= RARE)])


def lie_among_erasures(chances: dict[Ends, float], counted: set[Ends], scale: int) -> bool:
    erasures = {edge for edge, p in chances.items() if p and 12 * cost(p) < scale}
    touched = {end for edge in erasures for end in edge}
    ordinary = [edge for edge in counted - erasures if not is_rare(chances[edge])]
    return 3 * sum(map(touched.issuperset, ordinary)) > len(ordinary)


def weight(p: float, scale: int) -> int:
    return 2 + (60 * cost(p) + scale) // (2 * scale)


def find_parts(graph: Graph, errors: list[Error], counted: set[Ends]) -> list[int]:
    edges, components, sides = graph.edges.keys() - graph.absent, Sets(), Sets()
    inner = {edge for edge in edges if edge[1] >= 0}
    heralds = {u for u, _ in edges} - {end for edge in inner for end in edge}
    for edge in inner:
        components.join(*edge)
    shared: dict[tuple[object, object], float] = defaultdict(float)
    for p, pieces in errors:
        for a, b in permutations(pieces, 2):
            if components[a[0]] < components[b[0]] and not heralds & {a[0], b[0]}:
                shared[components[a[0]], components[b[0]]] += p * bool({a, b} & counted)

    def oppose(a: object, b: object) -> None:
        if sides[a, 0] != sides[b, 0]:
            sides.join((a, 0), (b, 1))
            sides.join((a, 1), (b, 0))

    def rounded(p: float) -> float:
        mantissa, exponent = math.frexp(p)
        return math.ldexp(math.floor(math.ldexp(mantissa, 21) + 1 / 3), exponent)

    oppose(-A, -B)
    for pair in sorted(shared, key=lambda pair: (-rounded(shared[pair]), pair)):
        oppose(*pair)
    for component in sorted({components[edge[0]] for edge in edges if graph.edges[edge][1]}):
        oppose(component, -A)
    detectors = range(graph.starts[-1])
    for detector in detectors:
        oppose(components[detector], -B)
    return [
        HERALDS if d in heralds else A if sides[components[d], 0] == sides[-A, 0] else B for d in detectors
    ]


def is_tangled(
    part: int, graph: Graph, errors: list[Error], chances: dict[Ends, float], counted: set[Ends]
) -> bool:
    inner = {edge: 0.0 for edge in counted - graph.absent if graph.parts[edge[0]] == part}
    for p, pieces in errors:
        if len(own := [edge for edge in pieces if graph.parts[edge[0]] == part]) > 1:
            for edge in counted.intersection(own):
                inner[edge] += p
    by_chance = sum(inner.values()) > 0.06 * sum(chances[edge] for edge in inner)
    return by_chance or sum(p / chances[edge] for edge, p in inner.items()) > 0.06 * len(inner)


def add_guidance(graph: Graph, errors: list[Error], chances: dict[Ends, float], scale: int) -> None:
    on_edge: dict[Ends, list[Error]] = defaultdict(list)
    for p, pieces in errors:
        for edge in pieces:
            on_edge[edge].append((p, [piece for piece in pieces if piece != edge]))
    for edge, its_errors in on_edge.items():
        part = graph.parts[edge[0]]
        if part == HERALDS:
            continue
        unheralded, backed = [], defaultdict(list)
        for p, others in its_errors:
            backers = [other for other in others if graph.parts[other[0]] == HERALDS]
            if not backers:
                backers = [
                    other for other in others if graph.parts[other[0]] != part or part in graph.tangled
                ]
                unheralded.append((p, {graph.parts[backer[0]] for backer in backers}))
            for backer in backers:
                backed[backer].append(p)
        u = combined([p for p, _ in unheralded])
        graph.start_weights[edge] = [
            min(weight(u - 0.75 * combined([p for p, parts in unheralded if parts & guides]), scale), 100)
            if u
            else 100
            for guides in (set(), {A}, {B}, {A, B})
        ]
        offers = {
            backer: 2 + 30 * max(0, round(1024 * math.log(chances[backer] / combined(shared)))) // scale
            for backer, shared in backed.items()
        }
        graph.offers[edge] = {
            b: offer for b, offer in offers.items() if offer < max(graph.start_weights[edge])
        }


def unguide_random_edges(graph: Graph, errors: list[Error]) -> None:
    for edge in graph.start_weights:
        lone = combined([p for p, pieces in errors if pieces == [edge]])
        if lone and graph.edges[edge][0] == weight(lone, graph.scale) == 2:
            graph.start_weights[edge] = [2] * 4
            graph.offers[edge] = dict.fromkeys(graph.offers[edge], 100)


def add_order(dem: stim.DetectorErrorModel, graph: Graph, time: int | None) -> None:
    coordinates = list(dem.get_detector_coordinates().values())
    axes = [
        axis
        for axis in range(0 if time is None else min([6, *map(len, coordinates)]))
        if all(abs(at[axis]) < 1e18 for at in coordinates)
        and any(a[axis] != b[axis] and a[time] == b[time] for a, b in pairwise(coordinates))
    ]

    def place(detector: int) -> tuple[object, ...]:
        at = (
            []
            if time is None
            else [coordinates[detector][time], *(np.float32(coordinates[detector][a]) for a in axes[:2])]
        )
        return bisect_right(graph.starts, detector), graph.parts[detector], *at, detector

    def key(edge: Ends) -> tuple[object, ...]:
        places = sorted(place(end) for end in edge if end >= 0)
        return places[0][0], edge in graph.absent, places

    graph.detector_order = sorted(range(dem.num_detectors), key=place)
    graph.order = sorted(graph.edges, key=key)


def compile_graph(dem: stim.DetectorErrorModel, merges_dead_checks: bool = False) -> Graph:
    errors: list[Error] = []
    by_set: dict[Ends, dict[frozenset[int], list[float]]] = defaultdict(lambda: defaultdict(list))
    for error in dem.flattened():
        if error.type == "error" and (p := error.args_copy()[0]) and (pieces := pieces_of(error)):
            errors.append((p, list(pieces)))
            for ends, flipped in pieces.items():
                by_set[ends][flipped].append(p)
    sums = {ends: {s: combined(sets[s]) for s in sorted(sets, key=sorted)} for ends, sets in by_set.items()}
    written = {ends: p for ends, sets in sums.items() if (p := combined(list(sets.values())))}
    observables = {ends: max(sums[ends], key=sums[ends].__getitem__) for ends in written}
    layers, time = layer_starts(dem, list(written))
    graph = Graph([*(layers[:-1] or layers), dem.num_detectors])

    split = split_edges(written, observables, errors, counted_edges(written, graph.starts))
    errors = [rewritten(error, written, observables, split) for error in errors]
    on_edge = defaultdict(list)
    for p, pieces in errors:
        for edge in pieces:
            on_edge[edge].append(p)
    chances = {edge: combined(on_edge[edge]) for edge in written}
    counted = counted_edges(chances, graph.starts)
    scale = scale_of([chances[edge] for edge in counted])
    if lie_among_erasures(chances, counted, scale):
        scale = least_scale([chances[edge] for edge in counted])
    for edge, p in written.items():
        its_weight = 0 if (chances[edge] or p) == 1 else weight(chances[edge] or p, scale)
        graph.edges[edge] = (its_weight, observables[edge], p > 0.5)
    graph.absent = {edge for edge in written if chances[edge] == 0 or graph.edges[edge][0] > 100}
    graph.rivals = [
        (edge, min(weight(p, scale), 100), flipped)
        for edge in written.keys() - graph.absent
        for flipped, p in sums[edge].items()
        if flipped != observables[edge] and p and not is_rare(p)
    ]

    errors = [(p, [edge for edge in pieces if edge not in graph.absent]) for p, pieces in errors if p]
    graph.parts = find_parts(graph, errors, counted)
    graph.tangled = {part for part in (A, B) if is_tangled(part, graph, errors, chances, counted)}
    graph.scale = scale
    add_guidance(graph, errors, chances, scale)
    if merges_dead_checks:
        unguide_random_edges(graph, errors)
    add_order(dem, graph, time)
    graph.window = window(graph)
    return graph
