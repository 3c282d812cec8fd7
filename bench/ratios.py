"""Errors and time on hand-built graphs, beside PyMatching's on the same shots.

See journal/decisions/true-ratios.md.

python bench/ratios.py [GRAPHS_OF_EACH_FAMILY] [SEED]
"""

import sys
import time
from collections.abc import Callable
from typing import Any

import numpy as np
import pymatching
from scipy import sparse

import seamgrid

SHOTS = 2000
Draw = np.random.Generator


def code(draw: Draw) -> tuple[Any, np.ndarray]:
    """The checks of a planar or toric code, perhaps with noisy rounds, and the edges of one observable."""
    rounds, d = int(draw.choice([1, 1, 5])), int(draw.choice([5, 9, 13, 21]))
    d = min(d, 13) if rounds > 1 else d
    line = np.eye(d) + np.roll(np.eye(d), 1, axis=1)
    line = line if draw.random() < 0.5 else line[:-1]
    plane = sparse.hstack([sparse.kron(line, sparse.eye(d)), sparse.kron(sparse.eye(len(line)), line.T)])
    checks = sparse.kron(sparse.eye(rounds), plane)
    if rounds > 1:
        between = np.eye(rounds, rounds - 1) + np.eye(rounds, rounds - 1, -1)
        checks = sparse.hstack([checks, sparse.kron(between, sparse.eye(plane.shape[0]))])
    checks = sparse.csc_matrix(checks, dtype=np.uint8)
    checks.eliminate_zeros()
    columns = np.arange(checks.shape[1])
    return checks, (columns % plane.shape[1] < d) & (columns < rounds * plane.shape[1])


def marked(draw: Draw, count: int, most: float, mark: Any) -> np.ndarray:
    return np.where(draw.random(count) < draw.uniform(0.05, most), mark, draw.uniform(1, 2, count))


def by_place(draw: Draw, count: int) -> np.ndarray:
    cuts = np.sort(draw.integers(count, size=5))
    return (30 ** draw.uniform(-1, 1, 6))[np.searchsorted(cuts, np.arange(count))] * draw.uniform(1, 2, count)


FAMILIES: dict[str, Callable[[Draw, int], np.ndarray]] = {
    "equal": lambda _, count: np.ones(count),
    "within 2 times": lambda draw, count: draw.uniform(1, 2, count),
    "within 10 times": lambda draw, count: 10 ** draw.random(count),
    "two classes": lambda draw, count: np.where(draw.random(count) < 0.3, draw.uniform(0.09, 0.3), 1),
    "erasures": lambda draw, count: marked(draw, count, 0.3, 0),
    "soft erasures": lambda draw, count: marked(draw, count, 0.3, draw.uniform(0, 0.02, count)),
    "tiny": lambda draw, count: marked(draw, count, 0.3, 10 ** draw.uniform(-15, -3, count)),
    "forbidden": lambda draw, count: marked(draw, count, 0.6, 10 ** draw.uniform(1, 3)),
    "tails": lambda draw, count: draw.choice([100, 1000]) ** draw.random(count),
    "analog": lambda draw, count: abs(draw.normal(1, 0.6, count)),
    "regions": by_place,
    "signs": lambda draw, count: draw.normal(0.5, 1, count),
}


def compare(draw: Draw, family: str) -> list[tuple[int, float]]:
    """Seamgrid's errors and seconds, and PyMatching's. The noise rises until that fails 2% of shots."""
    checks, observable = code(draw)
    weights = FAMILIES[family](draw, checks.shape[1])
    options = {"faults_matrix": observable[None].astype(np.uint8)} if draw.random() < 0.5 else {}
    ours, theirs = (each.Matching(checks, weights, **options) for each in (seamgrid, pymatching))

    def sample(unit: float, shots: int) -> tuple[np.ndarray, np.ndarray]:
        flips = draw.random((shots, len(weights))) < 1 / (1 + np.exp(np.clip(unit * weights, -99, 99)))
        return np.ascontiguousarray(flips.astype(np.uint8) @ checks.T % 2), flips[:, observable].sum(1) % 2

    def run(decoder: Any, events: np.ndarray, truth: np.ndarray) -> tuple[int, float]:
        decoder.decode_batch(events[:1])
        start = time.process_time()
        found = decoder.decode_batch(events)
        seconds = time.process_time() - start
        return ((found[:, 0] if options else found[:, observable].sum(1) % 2) != truth).sum(), seconds

    unit = 12 / np.quantile(abs(weights), 0.35)
    for _ in range(30):
        if run(theirs, *sample(unit, 200))[0] >= 4:
            break
        unit *= 0.85
    shots = sample(unit, SHOTS)
    return [run(decoder, *shots) for decoder in (ours, theirs)]


def main(count: int = 20, seed: int = 1) -> None:
    print("| Weights | Errors | PyMatching's | Worst ratio | Time over PyMatching's | At worst |")
    for index, family in enumerate(FAMILIES):
        found = np.array([compare(np.random.default_rng([seed, index, at]), family) for at in range(count)])
        errors, times = found[:, :, 0], found[:, 0, 1] / found[:, 1, 1]
        worst = ((errors[:, 0] + 5) / (errors[:, 1] + 5)).max()
        print(
            f"| {family} | {errors[:, 0].sum():,.0f} | {errors[:, 1].sum():,.0f} | {worst:.2f} | "
            f"{np.median(times):.2f} | {times.max():.2f} |",
            flush=True,
        )


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
