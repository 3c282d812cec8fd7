"""Times each way to decode shots offline beside PyMatching, from the error model on, on one core.

Small inputs show the cost of starting, and large ones that of a shot. Each figure is the least of three
turns, in ms of CPU time.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from resource import RUSAGE_CHILDREN, getrusage
from typing import Any

import numpy as np
import pymatching
import sinter
import stim

import seamgrid
from seamgrid.sinter import SinterDecoder
from stopped_units import PROGRAM

CASES = [(3, 1_000_000), (7, 100_000), (15, 5000), (25, 1000)]  # Distance and shots.


def cpu_seconds() -> float:
    children = getrusage(RUSAGE_CHILDREN)
    return time.process_time() + children.ru_utime + children.ru_stime


def compare(name: str, work: Callable[[Any], object], ours: object, theirs: object) -> None:
    least = [float("inf")] * 2
    for side in [0, 1] * 3:
        start = cpu_seconds()
        work((ours, theirs)[side])
        least[side] = min(least[side], 1e3 * (cpu_seconds() - start))
    print(f"  {name:32} {least[0]:9.2f} {least[1]:9.2f} {least[0] / least[1]:6.2f}", flush=True)


def run_case(distance: int, count: int, folder: Path) -> None:
    noises = [
        "after_clifford_depolarization",
        "before_measure_flip_probability",
        "after_reset_flip_probability",
    ]
    circuit = stim.Circuit.generated(
        "surface_code:rotated_memory_z", distance=distance, rounds=distance, **dict.fromkeys(noises, 0.001)
    )
    dem = circuit.detector_error_model(decompose_errors=True)
    packed = circuit.compile_detector_sampler().sample(count, bit_packed=True)
    shots = np.unpackbits(packed, axis=1, count=dem.num_detectors, bitorder="little").view(bool)
    dem.to_file(folder / "dem")
    packed.tofile(folder / "many")
    packed[:10].tofile(folder / "few")

    def predict(command: list[object], name: str) -> None:
        words = [*command, "predict", "--dem", folder / "dem", "--in", folder / name, "--in_format", "b8"]
        subprocess.run([*map(str, words), "--out", os.devnull, "--out_format", "01"], check=True)

    print(f"d={distance}, {count} shots: ours, PyMatching, and their ratio")
    commands = [PROGRAM], [Path(sys.executable).with_name("pymatching")]
    compare("predict, 10 shots", lambda command: predict(command, "few"), *commands)
    compare("predict", lambda command: predict(command, "many"), *commands)
    kinds = seamgrid.Matching, pymatching.Matching
    compare("a new decoder, 10 shots", lambda kind: kind(dem).decode_batch(shots[:10]), *kinds)
    decoders = [kind(dem) for kind in kinds]
    compare("decode_batch", lambda decoder: decoder.decode_batch(shots), *decoders)
    compare(
        "with weights, 1000 shots", lambda d: d.decode_batch(shots[:1000], return_weights=True), *decoders
    )
    compare("decode, 1000 times", lambda decoder: [decoder.decode(shot) for shot in shots[:1000]], *decoders)
    compare(
        "sinter's decoder, and compiling",
        lambda d: d.compile_decoder_for_dem(dem=dem).decode_shots_bit_packed(
            bit_packed_detection_event_data=packed
        ),
        SinterDecoder(),
        sinter.BUILT_IN_DECODERS["pymatching"],
    )


def run_check_matrix(side: int = 32) -> None:
    """A toric code, with a fault id for each column."""
    same = np.eye(side, dtype=np.uint8)
    ring = same + np.roll(same, 1, axis=1)
    checks = np.hstack([np.kron(ring, same), np.kron(same, ring.T)])
    shots = (np.random.default_rng().random((1000, checks.shape[1])) < 0.03).astype(np.float32) @ checks.T % 2
    syndromes = shots.astype(np.uint8)
    print(f"A check matrix of {checks.shape[1]} columns, 1000 shots")
    kinds = seamgrid.Matching, pymatching.Matching
    compare("a new decoder, 10 shots", lambda kind: kind(checks).decode_batch(syndromes[:10]), *kinds)
    decoders = [kind(checks) for kind in kinds]
    compare("decode_batch", lambda decoder: decoder.decode_batch(syndromes), *decoders)
    compare("decode, 1000 times", lambda decoder: [decoder.decode(shot) for shot in syndromes], *decoders)


def main() -> None:
    argparse.ArgumentParser(description=__doc__).parse_args()
    with tempfile.TemporaryDirectory() as folder:
        for distance, count in CASES:
            run_case(distance, count, Path(folder))
    run_check_matrix()


if __name__ == "__main__":
    main()
