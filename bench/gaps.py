"""What discarding shots by their gaps gains, and what the gaps cost: python bench/gaps.py"""

import time

import numpy as np

import seamgrid
from seamgrid.circuits import modular_memory

# Distance, modules, bulk noise and shots. A shot has 2d rounds, and a seam has 10% noise.
POINTS = [(15, (2, 1), 0.001, 40_000), (25, (2, 1), 0.005, 4000), (11, (1, 1), 0.005, 80_000)]
TURNS = 20


def measure(distance: int, modules: tuple[int, int], p_bulk: float, count: int) -> str:
    circuit = modular_memory(distance=distance, modules=modules, rounds=2 * distance, p_bulk=p_bulk)
    shots, truth = circuit.compile_detector_sampler().sample(
        count, separate_observables=True, bit_packed=True
    )
    decoder = seamgrid.Decoder(circuit)
    predictions, gaps = decoder.decode_batch(shots, bit_packed_shots=True, return_gaps=True)
    is_wrong = (predictions != truth)[np.argsort(gaps[:, 0], kind="stable"), 0]
    left = ", ".join(str(is_wrong[int(share * count) :].sum()) for share in (0, 0.01, 0.1, 0.5))

    def microseconds(some: np.ndarray, return_gaps: bool) -> float:
        start = time.thread_time()
        decoder.decode_batch(some, bit_packed_shots=True, return_gaps=return_gaps)
        return (time.thread_time() - start) / len(some) * 1e6

    turns = [[microseconds(some, False), microseconds(some, True)] for some in np.array_split(shots, TURNS)]
    without, with_gaps = np.median(turns, axis=0)
    setting = f"d={distance}, {modules[0]}x{modules[1]}, {p_bulk:.1%}"
    return f"| {setting} | {count:,} | {left} | {without:.1f} | {with_gaps:.1f} |"


if __name__ == "__main__":
    print("| Circuit | Shots | Errors left after discarding 0, 1, 10 and 50% | µs a shot | With gaps |")
    for point in POINTS:
        print(measure(*point), flush=True)
