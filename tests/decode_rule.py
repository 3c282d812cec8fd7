"""A decoder written from docs/rule.md alone, which shares nothing with the program."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import chain, pairwise, repeat

import ensemble_rule
from junction_rule import BOUNDARY, Junction
from model_rules import HERALDS, A, B, Graph

# The page leaves the ties of `matching` to the program's matcher.
RULES = ("plain", "correlated", "accurate", "ensemble")
Edge = tuple[int, int]  # Its detectors in the order of their numbers, or one and BOUNDARY.


class PassFailed(Exception):
    """An active cluster had no edge that leads out of it."""


class Model:
    """What the rule needs of a compiled model."""

    def __init__(self, graph: Graph) -> None:
        self.graph = graph
        self.round_of = [
            r for r, (begin, end) in enumerate(pairwise(graph.starts)) for _ in range(begin, end)
        ]
        self.place = {edge: place for place, edge in enumerate(graph.order)}
        self.weights = {edge: graph.edges[edge][0] for edge in graph.order if edge not in graph.absent}
        self.likely = {edge for edge, (_, _, is_likely) in graph.edges.items() if is_likely}
        self.core, self.buffer = graph.window
        neighbours = Counter(end for edge in self.weights if edge[1] != BOUNDARY for end in edge)
        self.hubs = {detector for detector, count in neighbours.items() if count > 14}
        self.heralds_of = {
            edge: {
                b: offer for b, offer in graph.offers.get(edge, {}).items() if graph.parts[b[0]] == HERALDS
            }
            for edge in self.weights
        }
        least = min(
            (offer for offers in self.heralds_of.values() for offer in offers.values()), default=math.inf
        )
        self.has_version_8 = bool(self.hubs) or (least - 2) * graph.scale <= 30 * 1024 * math.log(16)
        self.has_erasures = self.has_version_8 and HERALDS in graph.parts

    def heralded(self, heralds: set[Edge], most: int = 100) -> set[Edge]:
        """The edges to which one of those heralds' edges offers `most` or less."""
        offered = self.heralds_of.items() if self.has_erasures else ()
        return {edge for edge, offers in offered if any(offers[b] <= most for b in offers.keys() & heralds)}

    def offer(self, edge: Edge, backer: Edge) -> int:
        """In a half-pass."""
        if not self.has_erasures or self.graph.parts[backer[0]] == HERALDS:
            return self.graph.offers[edge][backer]
        rarer = max(self.graph.start_weights[backer][0] - self.weights[backer], 0)
        return max(self.graph.offers[edge][backer] - rarer, 2)

    def half_passes(self, rule: str) -> list[int]:
        graph, parts = self.graph, [A, B]
        if rule != "plain":
            parts += [A] * any(graph.parts[edge[0]] == A and graph.edges[edge][1] for edge in self.weights)
            parts += [B] * (B in graph.tangled)
        if rule in ("accurate", "ensemble"):
            parts += [A + B - parts[-1], parts[-1]]
        return [part for part in parts if part in graph.parts]


class Slab:
    def __init__(self, model: Model, rounds: range) -> None:
        self.detectors = {d for d, r in enumerate(model.round_of) if r in rounds}
        self.ends: dict[Edge, list[int]] = {}  # With an outer end replaced by the boundary.
        self.edges_at: dict[int, list[Edge]] = defaultdict(list)  # In edge order.
        for edge in model.graph.order:
            if inside := [end for end in edge if end in self.detectors]:
                self.ends[edge] = [*inside, BOUNDARY][:2]
                for end in inside:
                    self.edges_at[end].append(edge)
        # What docs/gap.md needs of the latest decoding: each part's last reaches and guides.
        self.reaches: dict[int, int] = {}
        self.guides: dict[int, set[int]] | None = {}  # None after the last resort.

    def other_end(self, edge: Edge, vertex: int) -> int:
        return sum(self.ends[edge]) - vertex


def pair(slab: Slab, weights: dict[Edge, int], free: set[int]) -> dict[int, tuple[Edge, int]]:
    """Each sleeper's edge and limit."""
    sleepers: dict[int, tuple[Edge, int]] = {}
    for _ in range(2):
        choices = {}
        for defect in (free := free - sleepers.keys()):
            edges = [edge for edge in slab.edges_at[defect] if edge in weights]
            if near := [edge for edge in edges if slab.other_end(edge, defect) in free]:
                best, lightest = min(near, key=weights.__getitem__), min(map(weights.__getitem__, edges))
                if weights[best] <= 2 * lightest:
                    choices[defect] = best, min(14, 2 * (min(weights[best] + 2, 2 * lightest - 1) // 4))
        times_chosen = Counter(edge for edge, _ in choices.values())
        sleepers |= {defect: choice for defect, choice in choices.items() if times_chosen[choice[0]] == 2}
    return sleepers


def grow_forest(
    model: Model,
    slab: Slab,
    weights: dict[Edge, int],
    defects: set[int],
    sleepers: dict[int, tuple[Edge, int]],
    strides: Iterator[int],
    erased: set[Edge],
) -> tuple[list[Edge], dict[int, int]]:
    """The forest, and the reaches of the vertices that are awake in the end."""
    cluster = {vertex: {vertex} for vertex in (*slab.detectors, BOUNDARY)}
    awake = dict.fromkeys(defects - sleepers.keys() | {BOUNDARY}.union(*erased), 0)  # With their reaches.
    tick, forest = 0, []

    def merge(edges: list[Edge]) -> None:
        for edge in edges:
            smaller, larger = sorted((cluster[end] for end in slab.ends[edge]), key=len)
            if smaller is not larger:
                larger |= smaller
                cluster.update(dict.fromkeys(smaller, larger))
                forest.append(edge)

    def reach(vertex: int) -> int:
        return awake.get(vertex, min(sleepers[vertex][1], tick) if vertex in sleepers else 0)

    merge(sorted(erased, key=model.place.__getitem__))
    while active := [
        members
        for members in {id(cluster[d]): cluster[d] for d in defects & awake.keys()}.values()
        if len(members & defects) % 2 and BOUNDARY not in members
    ]:
        tick += (stride := next(strides))
        growing = set()
        for members in active:
            edges = {
                e
                for v in members
                for e in slab.edges_at[v]
                if e in weights and not members.issuperset(slab.ends[e])
            }
            if not edges:
                raise PassFailed
            if (k := len(members & defects)) == 1 or tick > min(40, 18 + 2 * k):
                growing |= edges
                awake |= {vertex: awake[vertex] + stride for vertex in members}
        filled = {edge for edge in growing if sum(map(reach, slab.ends[edge])) >= weights[edge]}
        woken = {end for edge in filled for end in slab.ends[edge]} - awake.keys()
        entries = [next(edge for edge in slab.edges_at[vertex] if edge in filled) for vertex in woken]
        couples = {sleepers[vertex][0] for vertex in woken & sleepers.keys()}
        awake |= {vertex: max(reach(vertex) - 6, 0) for vertex in woken}
        awake |= {end: reach(end) for edge in couples for end in edge}
        merge(entries + sorted(filled | couples, key=model.place.__getitem__))
    return forest, awake


def half_pass(
    model: Model, slab: Slab, weights: dict[Edge, int], defects: set[int], heralds: set[Edge] | None
) -> set[Edge]:
    """`heralds` is their result, or None if nothing guides it."""
    inside = slab.detectors | {BOUNDARY}
    erased = {edge for edge in model.heralded(heralds or set(), 6) & weights.keys() if inside >= set(edge)}
    sleepers = pair(slab, weights, defects.difference(*erased, () if model.has_version_8 else model.hubs))
    first, later = (9, 3) if heralds is None else (4 if model.has_erasures else 6, 2)
    strides = chain([first], repeat(later))
    branches = defaultdict(set)
    forest, awake = grow_forest(model, slab, weights, defects, sleepers, strides, erased)
    slab.reaches |= {sleeper: limit for sleeper, (_, limit) in sleepers.items()} | awake
    for edge in forest:
        for end in slab.ends[edge]:
            branches[end].add(edge)
    odd, result = defects - sleepers.keys(), {edge for edge, _ in sleepers.values()}
    for leaf in list(branches):
        while leaf != BOUNDARY and len(branches[leaf]) == 1:
            edge = branches[leaf].pop()
            stem = slab.other_end(edge, leaf)
            branches[stem].remove(edge)
            if leaf in odd:
                odd ^= {leaf, stem}
                result ^= {edge}
            leaf = stem
    return {edge for edge in result if edge[0] in slab.detectors}


def guided_weights(model: Model, slab: Slab, part: int, guides: dict[int, set[Edge]]) -> dict[Edge, int]:
    graph, column = model.graph, (A in guides) + 2 * (B in guides)
    backing = set().union(*guides.values()) - model.heralded(guides.get(HERALDS, set()))
    return {
        edge: min(
            [
                graph.start_weights[edge][column],
                *(model.offer(edge, b) for b in graph.offers[edge] if b in backing),
            ]
        )
        for edge in slab.ends.keys() - graph.absent
        if graph.parts[edge[0]] == part
    }


def decode_slab(model: Model, slab: Slab, rule: str, fired: set[int]) -> set[Edge]:
    graph, fired = model.graph, fired & slab.detectors
    results = (
        {HERALDS: {(d, BOUNDARY) for d in fired if graph.parts[d] == HERALDS}}
        if HERALDS in graph.parts
        else {}
    )
    slab.reaches, slab.guides = {}, {}
    try:
        for part in model.half_passes(rule):
            guides = {
                p: edges
                for p, edges in results.items()
                if rule != "plain" and (p != part or p in graph.tangled)
            }
            weights = guided_weights(model, slab, part, guides) if guides else model.weights
            defects = {d for d in fired if graph.parts[d] == part}
            slab.reaches = {d: reach for d, reach in slab.reaches.items() if graph.parts[d] != part}
            slab.guides[part] = set(guides)
            results[part] = half_pass(
                model, slab, weights, defects, guides.get(HERALDS, set()) if guides else None
            )
    except PassFailed:
        slab.guides = None
        weights = {edge: weight for edge, (weight, _, _) in graph.edges.items() if weight}
        return half_pass(model, slab, weights, fired, None)
    result: set[Edge] = set().union(*results.values())
    return ensemble_rule.Ensemble(model, slab, result).refine() if rule == "ensemble" else result


def segments(model: Model, sealed_after: float = math.inf) -> Iterator[tuple[int, range, range]]:
    """Each segment's first round, core and window."""
    length, start = max(model.round_of, default=-1) + 1, 0
    end = int(min(length, sealed_after))
    while start < end:
        is_last = model.core == 0 or start + model.core + model.buffer >= length
        core = range(start + 1 if start else 0, end if is_last else min(start + model.core, end))
        yield start, core, range(max(core.start - model.buffer, 0), min(core.stop + model.buffer, end))
        start = core.stop


def toggled(defects: set[int], edges: set[Edge]) -> set[int]:
    result = set(defects)
    for edge in edges:
        result ^= set(edge)
    return result - {BOUNDARY}


class Decoder:
    def __init__(self, graph: Graph, sealed_after: float = math.inf) -> None:
        self.model = model = Model(graph)
        cut = list(segments(model, sealed_after))
        self.windows = [(range(s, core.stop), Slab(model, window)) for s, core, window in cut]
        self.junctions = [Junction(graph, start) for start, _, _ in cut if start]

    def decode(self, fired: set[int], rule: str) -> set[Edge]:
        model = self.model
        fired = toggled(fired, model.likely)
        kept: set[Edge] = set()
        for segment, window in self.windows:
            result = decode_slab(model, window, rule, fired)
            kept |= {edge for edge in result if model.round_of[edge[0]] in segment}
        self.left = toggled(fired, kept)  # For the junctions.
        for junction in self.junctions:
            kept ^= junction.close(self.left)
        return kept ^ model.likely
