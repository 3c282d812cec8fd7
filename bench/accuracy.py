#!/usr/bin/env python3
"""Counts each rule's logical errors on many kinds of circuit, beside correlated PyMatching's.

    .venv/bin/python bench/accuracy.py                          # fresh shots of the circuits listed here
    .venv/bin/python bench/accuracy.py --files *.stim --shots 100000
    .venv/bin/python bench/accuracy.py --pairs                  # every pair of faults at distance 5

With --earlier, a program with version 1 of the rules decodes the same shots too.
"""

import argparse
import re
import statistics
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import pymatching
import stim

import seamgrid
from floquet import floquet
from seamgrid._core import RULES
from seamgrid.circuits import error_model, modular_memory
from variants import (
    basis_at,
    memory,
    renumbered,
    single_faults,
    with_erasure,
    with_link,
    with_per_qubit_noise,
    with_shortcuts,
    with_xzzx_bias,
)

Source = stim.Circuit | stim.DetectorErrorModel
Shots = tuple[np.ndarray, np.ndarray]  # Packed detection events and observables.
BATCH_BYTES = 1 << 26


def modular(distance: int, p_bulk: float, p_seam: float = 0.1, **more: object) -> stim.Circuit:
    return modular_memory(distance=distance, rounds=2 * distance, p_bulk=p_bulk, p_seam=p_seam, **more)


#: Each with its usual number of shots.
CIRCUITS: dict[str, tuple[int, Callable[[], Source]]] = {
    "built-in, d=11, 0.3%": (50_000, lambda: modular(11, 0.003)),
    "built-in, d=9, 0.05%, 3% seam": (1_500_000, lambda: modular(9, 0.0005, 0.03)),
    "built-in, d=3, 0.01%, 0.1% seam": (20_000_000, lambda: modular(3, 0.0001, 0.001)),
    "built-in, d=5, 0.02%, 0.2% seam": (30_000_000, lambda: modular(5, 0.0002, 0.002)),
    "built-in, X basis, d=7, 0.5%": (300_000, lambda: modular(7, 0.005, basis="X")),
    "built-in, 2x2, d=7, 0.3%": (30_000, lambda: modular(7, 0.003, modules=(2, 2))),
    "Stim, d=11, 0.5%": (200_000, lambda: memory(11, 0.005)),
    "Stim, X basis, d=9, 0.3%": (1_000_000, lambda: memory(9, 0.003, task="rotated_memory_x")),
    "Stim, d=7, 0.15%": (8_000_000, lambda: memory(7, 0.0015)),
    "Stim, d=5, 0.05%": (30_000_000, lambda: memory(5, 0.0005)),
    "Stim, d=3, 0.01%": (60_000_000, lambda: memory(3, 0.0001)),
    "unrotated, X basis, d=7, 0.4%": (600_000, lambda: memory(7, 0.004, task="unrotated_memory_x")),
    "repetition, d=9, 3%": (500_000, lambda: memory(9, 0.03, task="repetition_code:memory")),
    "per-qubit noise, d=9, 0.3%": (800_000, lambda: with_per_qubit_noise(memory(9, 0.003))),
    "5% readout, d=9, 0.05%": (200_000, lambda: memory(9, 0.0005, rounds=18, readout=0.05)),
    "XZZX, bias 100, d=7, 0.6%": (500_000, lambda: with_xzzx_bias(memory(7, 0.006), 100)),
    "1.5% erasure, d=7, 0.1%": (200_000, lambda: with_erasure(memory(7, 0.001), 0.015)),
    "0.8% erasure, d=7, 0.05%": (2_000_000, lambda: with_erasure(memory(7, 0.0005), 0.008)),
    "2.5% erasure alone, d=5": (300_000, lambda: with_erasure(memory(5, 0), 0.025)),
    "one basis first, d=7, 0.4%": (400_000, lambda: renumbered(error_model(memory(7, 0.004)), basis_at)[0]),
    "shortcuts of 1e-300, d=7, 0.4%": (
        400_000,
        lambda: with_shortcuts(error_model(memory(7, 0.004)), 1e-300),
    ),
    "an X-Z edge of 1e-7, d=7, 0.4%": (400_000, lambda: with_link(error_model(memory(7, 0.004)), 1e-7)),
    "Floquet, size 9, 0.7%": (30_000, lambda: floquet(9, 4, 0.007, 1)),
    "Floquet, size 12, 0.8%, checks twice": (20_000, lambda: floquet(12, 4, 0.008, 2)),
    "Floquet, size 9, 0.5%, checks three times": (30_000, lambda: floquet(9, 4, 0.005, 3)),
    "Floquet, size 6, 0.2%, checks four times": (70_000, lambda: floquet(6, 4, 0.002, 4)),
}
PAIRS: dict[str, Callable[[], Source]] = {
    "Stim": lambda: memory(5, 0.001),
    "Stim, X basis": lambda: memory(5, 0.001, task="rotated_memory_x"),
    "built-in, 1% seam": lambda: modular_memory(distance=5, rounds=4, p_bulk=0.001, p_seam=0.01),
    "per-qubit noise": lambda: with_per_qubit_noise(memory(5, 0.001)),
    "XZZX, bias 100": lambda: with_xzzx_bias(memory(5, 0.001), 100),
}


def drawn_shots(source: Source, shots: int) -> Iterator[Shots]:
    batch = BATCH_BYTES // (source.num_detectors // 8 + 8)
    if isinstance(source, stim.Circuit):
        sample = partial(source.compile_detector_sampler().sample, separate_observables=True)
    else:
        sample = source.compile_sampler().sample
    for done in range(0, shots, batch):
        yield sample(min(batch, shots - done), bit_packed=True)[:2]


def pairs_of_faults(dem: stim.DetectorErrorModel) -> Iterator[Shots]:
    faults, _ = single_faults(dem)
    rows = np.concatenate([faults[:index] ^ fault for index, fault in enumerate(faults)])
    yield np.ascontiguousarray(rows[:, :-1]), rows[:, -1:]


def earlier_decoder(program: Path, flags: list[str], dem_file: Path) -> Callable[[np.ndarray], np.ndarray]:
    command = [program, "predict", "--dem", dem_file, "--in_format", "b8", "--out_format", "b8", *flags]

    def decode(events: np.ndarray) -> np.ndarray:
        done = subprocess.run(command, input=events.tobytes(), stdout=subprocess.PIPE, check=True)
        return np.frombuffer(done.stdout, np.uint8).reshape(len(events), -1)

    return decode


def decoders_for(
    dem: stim.DetectorErrorModel, dem_file: Path, earlier: Path | None
) -> dict[str, Callable[[np.ndarray], np.ndarray]]:
    packed = {"bit_packed_shots": True, "bit_packed_predictions": True}
    decoders = {
        rule: partial(seamgrid.Decoder.from_detector_error_model(dem, rule=rule).decode_batch, **packed)
        for rule in RULES
    }
    # PyMatching refuses correlations if an error is likelier than not.
    is_correlated = all(error.args_copy()[0] <= 0.5 for error in dem.flattened() if error.type == "error")
    matching = pymatching.Matching.from_detector_error_model(dem, enable_correlations=is_correlated)
    decoders["correlated PyMatching"] = partial(
        matching.decode_batch, enable_correlations=is_correlated, **packed
    )
    if earlier:
        dem.to_file(dem_file)
        decoders["earlier plain"] = earlier_decoder(earlier, [], dem_file)
        decoders["earlier correlated"] = earlier_decoder(earlier, ["--enable_correlations"], dem_file)
    return decoders


def count_errors(name: str, args: argparse.Namespace) -> Counter[str]:
    if args.files:
        shots, source = (
            args.shots,
            (stim.Circuit if name.endswith(".stim") else stim.DetectorErrorModel).from_file(name),
        )
    else:
        shots, source = (0, PAIRS[name]()) if args.pairs else (CIRCUITS[name][0], CIRCUITS[name][1]())
    dem = error_model(source) if isinstance(source, stim.Circuit) else source
    counts: Counter[str] = Counter()
    with tempfile.TemporaryDirectory() as scratch:
        decoders = decoders_for(dem, Path(scratch) / "model.dem", args.earlier)
        for events, flips in (
            pairs_of_faults(dem) if args.pairs else drawn_shots(source, round(shots * args.fraction))
        ):
            counts["shots"] += len(events)
            for decoder, decode in decoders.items():
                counts[decoder] += int((decode(events) != flips).any(axis=1).sum())
    return counts


def print_means(rows: list[Counter[str]]) -> None:
    comparisons = [(rule, "correlated PyMatching") for rule in RULES]
    for rule, other in [*comparisons, ("plain", "earlier plain"), ("correlated", "earlier correlated")]:
        if ratios := [max(row[rule], 1) / row[other] for row in rows if row[other] >= 100]:
            mean = statistics.geometric_mean(ratios)
            print(
                f"{rule} over {other}: geometric mean {mean:.3f}, from {min(ratios):.2f} to {max(ratios):.2f}"
            )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "--only", default="", help="a regular expression for the names of the circuits to run"
    )
    parser.add_argument("--files", nargs="+", help=".stim or .dem files, in place of the usual circuits")
    parser.add_argument("--shots", type=int, default=100_000, help="of each of those files")
    parser.add_argument("--fraction", type=float, default=1, help="of the usual number of shots")
    parser.add_argument(
        "--pairs", action="store_true", help="decode every pair of faults, and no drawn shots"
    )
    parser.add_argument("--earlier", type=Path, help="a program with version 1 of the rules")
    parser.add_argument("--jobs", type=int, default=4)
    args = parser.parse_args()
    names = [name for name in args.files or (PAIRS if args.pairs else CIRCUITS) if re.search(args.only, name)]
    if not names:
        sys.exit(f"no circuit matches {args.only!r}")
    rows = []
    with ProcessPoolExecutor(args.jobs) as pool:
        for name, counts in zip(names, pool.map(partial(count_errors, args=args), names), strict=True):
            if not rows:
                print("| circuit | " + " | ".join(counts) + " |\n" + "|---" * (1 + len(counts)) + "|")
            rows.append(counts)
            print(f"| {name} | " + " | ".join(f"{count:,}" for count in counts.values()) + " |", flush=True)
    print()
    print_means(rows)


if __name__ == "__main__":
    main()
