"""Finds the seam noise at which a larger distance stops helping, for each rule and both PyMatchings.

All decoders get the same fresh shots of 2d rounds, on two modules. The threshold is where the two
distances' errors a shot cross, interpolated in the logarithm of their ratio.
"""

import argparse
import itertools
import math
from concurrent.futures import ProcessPoolExecutor

import pymatching

import seamgrid
from seamgrid._core import RULES
from seamgrid.circuits import modular_memory

DECODERS = (*RULES, "PyMatching", "correlated PyMatching")


def count_errors(distance: int, p_seam: float, p_bulk: float, shots: int) -> list[int]:
    """In the order of DECODERS."""
    circuit = modular_memory(distance=distance, rounds=2 * distance, p_bulk=p_bulk, p_seam=p_seam)
    dem = circuit.detector_error_model(decompose_errors=True)
    events, flips = circuit.compile_detector_sampler().sample(shots, separate_observables=True)
    answers = [
        seamgrid.Decoder.from_detector_error_model(dem, rule=rule).decode_batch(events) for rule in RULES
    ]
    for correlations in (False, True):
        options = {"enable_correlations": correlations}
        answers.append(
            pymatching.Matching.from_detector_error_model(dem, **options).decode_batch(events, **options)
        )
    return [int((predictions != flips).any(axis=1).sum()) for predictions in answers]


def crossing(seams: list[float], small: list[int], large: list[int]) -> str:
    gains = [math.log(max(few, 1) / max(many, 1)) for few, many in zip(large, small, strict=True)]
    for (low, below), (high, above) in itertools.pairwise(zip(seams, gains, strict=True)):
        if below < 0 <= above:
            return f"{low + (high - low) * below / (below - above):.2%}"
    return "not in the range"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--distances", type=int, nargs=2, default=[7, 15])
    parser.add_argument("--p_seam", type=float, nargs="+", default=[0.1, 0.12, 0.14, 0.16, 0.18, 0.2, 0.22])
    parser.add_argument("--p_bulk", type=float, default=0.001)
    parser.add_argument("--shots", type=int, default=10_000)
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()

    with ProcessPoolExecutor(arguments.jobs) as pool:
        counts = {
            point: pool.submit(count_errors, *point, arguments.p_bulk, arguments.shots)
            for point in itertools.product(arguments.distances, arguments.p_seam)
        }
    for index, name in enumerate(DECODERS):
        small, large = ([counts[d, p].result()[index] for p in arguments.p_seam] for d in arguments.distances)
        print(f"{name}: {crossing(arguments.p_seam, small, large)}, from errors of {small} and {large}")


if __name__ == "__main__":
    main()
