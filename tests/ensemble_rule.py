"""docs/internals/ensemble.md as plain code, which shares nothing with the program."""

import heapq
import math
from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import cache

import decode_rule as rule
from junction_rule import BOUNDARY
from model_rules import HERALDS, A, B, Sets

Edge = tuple[int, int]


def mix(x: int) -> int:
    x = (x + 1) * 0x9E3779B97F4A7C15 % 2**64
    x = (x ^ x >> 29) * 0xBF58476D1CE4E5B9 % 2**64
    return x ^ x >> 32


def gain(difference: int) -> int:
    return round(64 * math.log1p(math.exp(-abs(difference) / 64)))


def components(edges: Iterable[Edge], neighbours: Callable[[Edge], Iterable[Edge]]) -> list[set[Edge]]:
    found: list[set[Edge]] = []
    for first in edges:
        if not any(first in component for component in found):
            reached = [first]
            for edge in reached:
                reached += set(neighbours(edge)).difference(reached)
            found.append(set(reached))
    return found


class Ensemble:
    """The rule's work on one slab, whose half-passes gave `result`."""

    def __init__(self, model: "rule.Model", slab: "rule.Slab", result: set[Edge]) -> None:
        self.model, self.graph, self.slab, self.result = model, model.graph, slab, result
        self.guides = slab.guides or {}
        self.inner = self.inner_edges(slab)
        self.heralds = {edge for edge in result if self.part(edge) == HERALDS}
        self.partners, self.cost = cache(self.find_partners), cache(self.find_cost)
        self.takes_outer_offers = model.has_version_8 or any(
            abs(model.round_of[edge[0]] - model.round_of[backer[0]]) > 2
            for edge, offers in self.graph.offers.items()
            for backer in offers
        )
        self.heralded = model.heralded(self.heralds)
        counts: dict[int, int] = defaultdict(int)
        self.keys = {}
        for edge in self.graph.order:
            self.keys[edge] = mix(counts[model.round_of[edge[0]]]) % 2**16 | 3
            counts[model.round_of[edge[0]]] += 1

    def part(self, edge: Edge) -> int:
        return self.graph.parts[edge[0]]

    def inner_edges(self, slab: "rule.Slab") -> set[Edge]:
        inside = slab.detectors | {BOUNDARY}
        return {
            e for e in slab.ends.keys() - self.graph.absent if inside >= set(e) and self.part(e) != HERALDS
        }

    def flips(self, edges: Iterable[Edge]) -> int:
        return sum(self.observable in self.graph.edges[edge][1] for edge in edges) % 2

    def start_weight(self, edge: Edge) -> int:
        guides = self.guides[self.part(edge)]
        column = (A in guides) + 2 * (B in guides)
        return self.graph.start_weights[edge][column] if guides else self.model.weights[edge]

    def weight(self, edge: Edge, result: set[Edge]) -> int:
        guides, offers = self.guides[self.part(edge)], self.graph.offers[edge]
        return min(
            [self.start_weight(edge), *(offers[b] for b in offers.keys() & result if self.part(b) in guides)]
        )

    def trial_weight(self, edge: Edge, result: set[Edge]) -> int:
        guides, backers = (
            self.guides[self.part(edge)],
            (self.graph.offers[edge].keys() & result) - self.heralded,
        )
        return min(
            [self.start_weight(edge), *(self.model.offer(edge, b) for b in backers if self.part(b) in guides)]
        )

    def find_partners(self, edge: Edge) -> dict[Edge, int]:
        offers, weights = self.graph.offers, self.model.weights
        return {
            other: 13 * (weights[edge] + weights[other] + offer + offers[other][edge] - 7) // 2
            for other, offer in offers[edge].items()
            if other in self.inner and edge in offers[other]
        }

    def find_cost(self, group: tuple[Edge, ...]) -> int:
        if not group:
            return 0
        first, rest = group[0], group[1:]
        rise = self.start_weight(first) - self.graph.start_weights[first][0]
        lone = 13 * (self.start_weight(first) - 2) + (0, 5, 13, 25, 44, 65)[min(max(rise, 0), 5)]
        heralded = [13 * (offer - 2) for b, offer in self.graph.offers[first].items() if b in self.heralds]
        cost = min([lone, *heralded]) + self.cost(rest)
        for other in rest:
            if other in self.partners(first):
                paired = self.partners(first)[other] + self.cost(tuple(e for e in rest if e != other))
                cost = min(cost, paired) - gain(cost - paired)
        return cost

    def change(self, best: set[Edge], cycle: set[Edge]) -> int | None:
        touched = cycle.union(*map(self.partners, cycle))

        def cost_of(edges: set[Edge]) -> int | None:
            groups = components(touched & edges, lambda edge: self.partners(edge).keys() & edges)
            if any(len(group) > 11 for group in groups):
                return None
            return sum(self.cost(tuple(self.in_order(group))) for group in groups)

        before, after = cost_of(best), cost_of(best ^ cycle)
        return None if before is None or after is None else after - before

    def in_order(self, edges: Iterable[Edge]) -> list[Edge]:
        return sorted(edges, key=self.model.place.__getitem__)

    def spans(self, lengths: dict[Edge, int]) -> dict[int, int]:
        heap = sorted((length, e[0], self.flips([e])) for e, length in lengths.items() if e[1] == BOUNDARY)
        least: dict[tuple[int, int], int] = {}
        while heap:
            so_far, detector, side = heapq.heappop(heap)
            if detector != BOUNDARY and (detector, side) not in least:
                least[detector, side] = so_far
                for edge in lengths.keys() & self.slab.edges_at[detector]:
                    heapq.heappush(
                        heap, (so_far + lengths[edge], sum(edge) - detector, side ^ self.flips([edge]))
                    )
        return {d: length + least[d, 0] for (d, side), length in least.items() if side and (d, 0) in least}

    def refine(self) -> set[Edge]:
        flipping = {edge for edge in self.model.weights if self.graph.edges[edge][1]}
        observed = set(map(self.part, flipping)) - {HERALDS}
        slacks = {
            edge: (edge not in self.result)
            * max(self.weight(edge, self.result) - sum(self.slab.reaches.get(end, 0) for end in edge), 0)
            for edge in self.inner
            if self.part(edge) in observed
        }
        for self.observable in range(16):  # noqa: B020
            if not any(self.flips([edge]) for edge in flipping):
                continue
            sides = Sets()
            for u, v in slacks:
                for side in (0, 1) * (v != BOUNDARY):
                    sides.join((u, side), (v, side ^ self.flips([(u, v)])))
            spans = {d: 0 for d in self.slab.detectors if self.graph.parts[d] in observed}
            if any(sides[d, 0] == sides[d, 1] for d in spans):
                self.find_regions(spans, 15, loops=True)
            else:
                self.find_regions(
                    self.spans(slacks), min([51, *self.spans(dict.fromkeys(slacks, 1)).values()])
                )
        return self.result

    def find_regions(self, spans: dict[int, int], distance: int, *, loops: bool = False) -> None:
        n, round_of = 3 * max(distance, 15) // 2, self.model.round_of
        gaps = {round_of[d]: spans[d] for d in sorted(spans, key=spans.__getitem__, reverse=True)}
        gaps |= {round_of[d]: 0 for d in self.slab.detectors if loops}
        while gaps and min(gaps.values()) <= 12 + n:
            gap, middle = min((gap, r) for r, gap in gaps.items())
            most, begin, end = gap + 15 + 9 * n // 10, middle, middle
            while gaps.get(begin - 1, math.inf) <= most:
                begin -= 1
            while gaps.get(end, math.inf) <= most:
                end += 1
            gaps = {r: gap for r, gap in gaps.items() if not begin <= r < end}
            region = {d for d, span in spans.items() if span <= most and begin <= round_of[d] < end}
            rounds = [round_of[d] for d in self.slab.detectors if begin - 2 <= round_of[d] < end + 2]
            self.retry(region, rule.Slab(self.model, range(min(rounds), max(rounds) + 1)), n)

    def trial(self, number: int, slab: "rule.Slab", edges: set[Edge], defects: set[int]) -> set[Edge]:
        parts = [part for part in ((B, A), (A, B))[number // 2 % 2] if part in self.guides]
        parts = parts * 2 if len(parts) == 2 else parts * (4 if parts[0] in self.graph.tangled else 1)
        result = {edge for edge in self.heralds if edge[0] in slab.detectors}
        outside = {edge for edge in self.result if self.takes_outer_offers and edge[0] not in slab.detectors}
        for step, part in enumerate(parts):
            factor, most, weights = mix(4 * number + step) >> 16 | 1, 5 if step else 7, {}
            for edge in (edge for edge in edges if self.part(edge) == part):
                weight = min(self.trial_weight(edge, result), self.trial_weight(edge, outside))
                weight -= 4 if weight < self.start_weight(edge) else 1
                nudge = self.keys[edge] * factor % 2**16 // 256 * (2 * most + 1) // 256 - most
                weights[edge] = min(max(weight + nudge, 1), 100)
            own = {d for d in defects if self.graph.parts[d] == part}
            result = {edge for edge in result if self.part(edge) != part}
            result |= rule.half_pass(
                self.model, slab, weights, own, self.heralds if self.guides[part] else None
            )
        return result - self.heralds

    def retry(self, region: set[int], slab: "rule.Slab", n: int) -> None:
        at_region = [edge for edge in self.inner if region.intersection(edge)]
        near = region.union(*(partner for edge in at_region for partner in self.partners(edge))) - {BOUNDARY}
        edges = self.inner_edges(slab)
        freed = {edge for edge in self.result & edges if near.intersection(edge)}
        bests, trials = Bests(self), n // 4 * 4
        for number in range(trials):
            bests.add(self.result ^ freed ^ self.trial(number, slab, edges, rule.toggled(set(), freed)))
            if number % 4 == 3 and bests.take_stock() > 48 * n - 48 * n * number // (2 * trials):
                break
        self.result = bests.winner()


class Bests:
    def __init__(self, ensemble: Ensemble) -> None:
        self.ensemble = ensemble
        self.edges, self.costs, self.votes = {0: ensemble.result}, {0: 0}, [0, 0]
        self.tried: set[object] = set()
        self.remembered: list[set[Edge]] = []

    def score(self, k: int) -> int:
        return self.costs[k] - round(148 * math.log(self.votes[k] + 1))

    def offer(self, k: int, cycle: set[Edge], change: int) -> None:
        to = k ^ self.ensemble.flips(cycle)
        if self.costs[k] + change < self.costs.get(to, math.inf):
            self.edges[to], self.costs[to] = self.edges[k] ^ cycle, self.costs[k] + change

    def try_cycle(self, k: int, cycle: set[Edge]) -> None:
        flips, effect = self.ensemble.flips(cycle), (k, frozenset(cycle), frozenset(cycle & self.edges[k]))
        if not flips and effect in self.tried:
            return
        self.tried.add(effect)
        if (change := self.ensemble.change(self.edges[k], cycle)) is not None:
            if not flips and abs(change) < 320 and cycle not in self.remembered:
                self.remembered.append(cycle)
            self.offer(k, cycle, change)

    def splice(self, k: int, candidate: set[Edge]) -> None:
        ensemble, differing = self.ensemble, self.edges[k] ^ candidate

        def touching(edge: Edge) -> set[Edge]:
            return differing.intersection(e for end in edge for e in ensemble.slab.edges_at[end])

        def joined(edge: Edge) -> set[Edge]:
            partners = differing & ensemble.partners(edge).keys()
            return touching(edge) | {e for e in partners if (e in candidate) == (edge in candidate)}

        for cycle in (cycles := components(ensemble.in_order(differing), touching)):
            self.try_cycle(k, cycle)
        differing = self.edges[k] ^ candidate
        for cycle in components(ensemble.in_order(differing), joined):
            if cycle not in cycles:
                self.try_cycle(k, cycle)

    def add(self, candidate: set[Edge]) -> None:
        self.votes[self.ensemble.flips(candidate ^ self.edges[0])] += 1
        leader = min(self.costs, key=self.costs.__getitem__)
        self.splice(leader, candidate)
        if 1 in self.edges:
            self.splice(1 - leader, candidate)

    def take_stock(self) -> float:
        if 1 not in self.edges:
            return math.inf if sum(self.votes) == 8 else 0
        for k in (0, 1):
            self.splice(k, self.edges[1 - k])
        return abs(self.score(0) - self.score(1))

    def winner(self) -> set[Edge]:
        gains = [0, 0]
        for cycle in self.remembered if abs(self.costs[0] - self.costs.get(1, math.inf)) < 512 else ():
            for k in (0, 1):
                if (change := self.ensemble.change(self.edges[k], cycle)) is not None:
                    gains[k] += gain(change)
                    self.offer(k, cycle, change)
        return self.edges[min(self.edges, key=lambda k: self.score(k) - 11 * gains[k] // 16)]
