"""docs/internals/junction.md as plain code."""

import math
from collections import defaultdict
from heapq import heappop, heappush
from itertools import combinations_with_replacement

from model_rules import Ends, Graph

BOUNDARY = -1


class Junction:
    def __init__(self, graph: Graph, round: int) -> None:
        own = range(graph.starts[round], graph.starts[round + 1])
        self.detectors = [detector for detector in graph.detector_order if detector in own]
        self.steps: dict[int, list[tuple[int, int, Ends]]] = defaultdict(list)  # To where, at what weight.
        for edge in graph.order:
            if edge[0] in own and edge[1] < own.stop and edge not in graph.absent:
                for here, there in (edge, edge[::-1]):
                    self.steps[here].append((there, graph.edges[edge][0], edge))
        self.depths = self.distances(BOUNDARY)

    def distances(self, source: int) -> dict[int, int]:
        found, queue = {}, [(0, source)]
        while queue:
            distance, here = heappop(queue)
            if here not in found:
                found[here] = distance
                for there, weight, _ in self.steps[here]:
                    if there != BOUNDARY and there not in found:
                        heappush(queue, (distance + weight, there))
        return found

    def close(self, defects: set[int]) -> set[Ends]:
        result: set[Ends] = set()
        left = [detector for detector in self.detectors if detector in defects]
        while left:
            component = Component(self, left[0])
            group = [defect for defect in left if defect in component.landmarks[0]][:256]
            for first, mate in component.match(group):
                for edge in component.path(first, mate):
                    result ^= {edge}
            left = [defect for defect in left if defect not in group]
        return result


class Component:
    def __init__(self, junction: Junction, member: int) -> None:
        self.steps, self.depths = junction.steps, junction.depths
        members = list(filter(junction.distances(member).__contains__, junction.detectors))
        self.landmarks: list[dict[int, int]] = []  # The distances from each.
        for _ in range(8):
            farthest = max(members, key=lambda d: min((far[d] for far in self.landmarks), default=0))
            self.landmarks.append(junction.distances(farthest))

    def gap(self, a: int, b: int) -> int:
        return max(abs(far[a] - far[b]) for far in self.landmarks)

    def match(self, defects: list[int]) -> list[Ends]:
        """A lone defect is its own mate."""
        if len(defects) <= 8:
            return self.match_exactly(defects)[1]
        pair = min(
            combinations_with_replacement(defects, 2),
            key=lambda pair: 2 * self.depths[pair[0]] if pair[0] == pair[1] else self.gap(*pair),
        )
        return [pair, *self.match([defect for defect in defects if defect not in pair])]

    def match_exactly(self, defects: list[int]) -> tuple[int, list[Ends]]:
        choices = []
        for mate in defects:
            cost, pairs = self.match_exactly([defect for defect in defects[1:] if defect != mate])
            cost += self.depths[mate] if mate == defects[0] else self.gap(defects[0], mate)
            choices.append((cost, [(defects[0], mate), *pairs]))
        return min(choices, key=lambda choice: choice[0], default=(0, []))

    def descend(self, here: int, distances: dict[int, int]) -> list[Ends]:
        path = []
        while distances[here]:
            here, _, edge = next(
                step
                for step in self.steps[here]
                if distances.get(step[0], math.inf) + step[1] == distances[here]
            )
            path.append(edge)
        return path

    def walk(self, here: int, goal: int, path: list[Ends]) -> int:
        while here != goal:
            inner = (step for step in self.steps[here] if step[0] != BOUNDARY)
            there, _, edge = min(inner, key=lambda step: (step[0] != goal, self.gap(step[0], goal)))
            if there != goal and self.gap(there, goal) >= self.gap(here, goal):
                break
            here = there
            path.append(edge)
        return here

    def path(self, first: int, mate: int) -> list[Ends]:
        if first == mate:
            return self.descend(first, self.depths)
        path: list[Ends] = []
        first = self.walk(first, mate, path)
        mate = self.walk(mate, first, path)
        return path + self.descend(first, self.landmarks[0]) + self.descend(mate, self.landmarks[0])
