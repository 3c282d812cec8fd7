"""A decoder written from docs/rule.md alone, which shares nothing with the program."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from model_rules import Graph

BOUNDARY = -1
Edge = tuple[int, int]  # Lower end, then upper end or BOUNDARY, so that edges sort in edge order.


class PassFailed(Exception):
    """An active cluster had no edge left to fill."""


class Model:
    """What the rule needs of a compiled model."""

    def __init__(self, graph: Graph) -> None:
        self.round_of = [
            r for r, (begin, end) in enumerate(pairwise(graph.starts)) for _ in range(begin, end)
        ]
        self.weights = {edge: weight for edge, (weight, _, _) in graph.edges.items()}
        self.likely = {edge for edge, (_, _, is_likely) in graph.edges.items() if is_likely}
        self.core, self.buffer = graph.window
        self.partners: dict[Edge, dict[Edge, int]] = defaultdict(dict)
        for (edge, partner), weight in graph.partners.items():
            self.partners[edge][partner] = weight


class Slab:
    def __init__(self, model: Model, rounds: range, *, is_open: bool) -> None:
        self.detectors = {d for d, r in enumerate(model.round_of) if r in rounds}
        self.ends: dict[Edge, list[int]] = {}  # With an outer end replaced by the boundary.
        self.edges_at: dict[int, list[Edge]] = defaultdict(list)
        for edge in model.weights:
            inside = [end for end in edge if end in self.detectors]
            if len(inside) == 2 or (inside and (is_open or edge[1] == BOUNDARY)):
                self.ends[edge] = [*inside, BOUNDARY][:2]
                for end in inside:
                    self.edges_at[end].append(edge)

    def other_end(self, edge: Edge, vertex: int) -> int:
        return sum(self.ends[edge]) - vertex


def grow_forest(slab: Slab, weights: dict[Edge, int], defects: set[int]) -> list[Edge]:
    cluster = {vertex: {vertex} for vertex in (*slab.detectors, BOUNDARY)}
    reach: dict[int, int] = defaultdict(int)
    reached, full, forest = defects | {BOUNDARY}, set(), []

    while active := [
        members
        for members in {id(cluster[d]): cluster[d] for d in defects}.values()
        if len(members & defects) % 2 and BOUNDARY not in members
    ]:
        growing = set()
        for members in active:
            edges = {e for vertex in members for e in slab.edges_at[vertex] if weights[e] and e not in full}
            if not edges:
                raise PassFailed
            growing |= edges
            for vertex in members:
                reach[vertex] += 1
        filled = sorted(e for e in growing if sum(reach[end] for end in slab.ends[e]) >= weights[e])
        full.update(filled)

        newcomers = {end for edge in filled for end in slab.ends[edge]} - reached
        reached |= newcomers
        reaching = [
            max(full.intersection(slab.edges_at[d]), key=lambda edge, d=d: slab.other_end(edge, d))
            for d in newcomers
        ]
        between_defects = sorted((e for e in filled if defects.issuperset(e)), key=weights.__getitem__)
        for edge in reaching + between_defects + filled:
            smaller, larger = sorted((cluster[end] for end in slab.ends[edge]), key=len)
            if smaller is not larger:
                larger |= smaller
                cluster.update(dict.fromkeys(smaller, larger))
                forest.append(edge)
    return forest


def one_pass(slab: Slab, weights: dict[Edge, int], fired: set[int]) -> set[Edge]:
    odd = fired & slab.detectors
    branches = defaultdict(set)
    for edge in grow_forest(slab, weights, odd):
        for end in slab.ends[edge]:
            branches[end].add(edge)
    result = set()
    for leaf in list(branches):
        while leaf != BOUNDARY and len(branches[leaf]) == 1:
            edge = branches[leaf].pop()
            stem = slab.other_end(edge, leaf)
            branches[stem].remove(edge)
            if leaf in odd:
                odd ^= {leaf, stem}
                result.add(edge)
            leaf = stem
    return {edge for edge in result if edge[0] in slab.detectors}


def two_passes(model: Model, slab: Slab, fired: set[int]) -> set[Edge]:
    weights = dict(model.weights)
    for edge in one_pass(slab, model.weights, fired):
        for partner, weight in model.partners[edge].items():
            if partner[0] in slab.detectors:
                weights[partner] = min(weights[partner], weight)
    return one_pass(slab, weights, fired)


def segments(model: Model) -> Iterator[tuple[int, range, range]]:
    """Each segment's first round, core and window."""
    length, start = max(model.round_of, default=-1) + 1, 0
    while start < length:
        is_last = model.core == 0 or start + model.core + model.buffer >= length
        core = range(start + 1 if start else 0, length if is_last else start + model.core)
        yield start, core, range(max(core.start - model.buffer, 0), min(core.stop + model.buffer, length))
        start = core.stop


def toggled(defects: set[int], edges: set[Edge]) -> set[int]:
    result = set(defects)
    for edge in edges:
        result ^= set(edge)
    return result - {BOUNDARY}


class Decoder:
    def __init__(self, graph: Graph) -> None:
        self.model = model = Model(graph)
        self.windows = [(core, Slab(model, window, is_open=True)) for _, core, window in segments(model)]
        self.junctions = [Slab(model, range(s, s + 1), is_open=False) for s, _, _ in segments(model) if s]

    def decode(self, fired: set[int], *, correlated: bool) -> set[Edge]:
        model = self.model
        fired = toggled(fired, model.likely)
        kept: set[Edge] = set()
        for core, window in self.windows:
            result = (
                two_passes(model, window, fired) if correlated else one_pass(window, model.weights, fired)
            )
            kept |= {e for e in result if any(d != BOUNDARY and model.round_of[d] in core for d in e)}
        left = toggled(fired, kept)
        for junction in self.junctions:
            kept |= one_pass(junction, model.weights, left)
        return kept ^ model.likely
