"""Small graphs with one harmful burst among very many of its size and chance, and their exact rates."""

import itertools
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
import stim

from seamgrid import Decoder

BURST_CHANCE = 1e-8
HARMLESS = 40_000
ASIDE = 40  # Detectors on no chain, whose edges fill the bursts up.


@dataclass
class Case:
    """Edges are targets such as "D0 L0". A harmless burst has one entry of `grazed`, in turn."""

    edges: list[str]
    chance: float
    harmful: list[str]
    grazed: list[list[str]]

    @property
    def detectors(self) -> int:
        return stim.DetectorErrorModel("\n".join(f"error(0.1) {edge}" for edge in self.edges)).num_detectors

    def model(self) -> str:
        aside = [f"D{self.detectors + i}" for i in range(ASIDE)]
        fillers = itertools.islice(itertools.combinations(aside, 4), HARMLESS)
        bursts = [[*four, *own] for four, own in zip(fillers, itertools.cycle(self.grazed))]
        bursts.append(self.harmful + aside[: max(5 - len(self.harmful), 0)])
        lines = [f"error({self.chance}) {edge}" for edge in self.edges + aside]
        return "\n".join(lines + [f"error({BURST_CHANCE}) " + " ^ ".join(burst) for burst in bursts])

    def exact_rate(self) -> float:
        """Of the rule `plain`, by decoding every syndrome."""
        model, detectors = stim.DetectorErrorModel(self.model()), self.detectors
        states = np.arange(1 << detectors + model.num_observables)
        chances = (states == 0).astype(float)
        errors = [([edge], self.chance) for edge in self.edges] + [(self.harmful, BURST_CHANCE)]
        for i, own in enumerate(self.grazed):
            errors.append(
                (own, (1 - (1 - 2 * BURST_CHANCE) ** len(range(i, HARMLESS, len(self.grazed)))) / 2)
            )
        for edges, chance in errors:
            flips = 0
            for target in " ".join(edges).split():
                flips ^= 1 << int(target[1:]) + detectors * (target[0] == "L")
            chances = (1 - chance) * chances + chance * chances[states ^ flips]
        syndromes = np.flatnonzero(chances.reshape(-1, 1 << detectors).sum(axis=0))
        events = np.pad(syndromes[:, None] >> np.arange(detectors) & 1 == 1, ((0, 0), (0, ASIDE)))
        predicted = Decoder(model, rule="plain").decode_batch(events) @ (
            1 << np.arange(model.num_observables)
        )
        chances[syndromes | predicted << detectors] = 0
        return float(chances.sum())


def path(names: Iterator[str], links: int, observable: int = 0) -> list[str]:
    ends = [f"L{observable}", *itertools.islice(names, links - 1), ""]
    return [" ".join(pair) for pair in itertools.pairwise(ends)]


def ring(names: Iterator[str], links: int) -> list[str]:
    ends = list(itertools.islice(names, links))
    return [f"{ends[i - 1]} {ends[i]}" + " L0" * (i == 0) for i in range(links)]


def rungs(one: list[str], other: list[str]) -> list[str]:
    """They join two paths, from their first detectors on."""
    return [f"{a.split()[1]} {b.split()[1]}" for a, b in zip(one[:-1], other[:-1], strict=False)]


def detector_names() -> Iterator[str]:
    return map("D{}".format, itertools.count())


def random_case(seed: int) -> Case:
    """A long code and a short one, which may share an observable or be joined, or a ladder."""
    random, names = np.random.default_rng(seed), detector_names()
    kind = random.choice(["apart", "alike", "ring", "joined", "ladder"])
    lengths = (10, 10) if kind == "ladder" else (int(random.integers(11, 14)), int(random.integers(7, 9)))
    long = ring(names, lengths[0]) if kind == "ring" else path(names, lengths[0])
    short = path(names, lengths[1], int(kind == "apart"))
    joints = rungs(long, short) if kind in ("joined", "ladder") else []
    joints = joints if kind != "joined" else [joints[random.integers(len(joints))]]
    size = (len(long) - 1) // 2
    first = random.integers(len(long) - size + 1)
    places = (
        random.choice(len(long), size, replace=False) if random.integers(2) else range(first, first + size)
    )
    harmful = [long[place] for place in places]
    harmful += [str(random.choice(short + joints))] * int(random.integers(2))
    grazed = [[str(random.choice(long)), str(random.choice(short + joints))] for _ in range(12)]
    return Case(long + short + joints, float(f"{10 ** random.uniform(-4, -3):.2g}"), harmful, grazed)
