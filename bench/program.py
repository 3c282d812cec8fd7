"""Runs programs of 50 merges across a seam, whose branches depend on their corrected outcomes.

Each shot's blocks are then joined into one circuit, which is decoded whole, here and by PyMatching. An error
is an outcome that disagrees with the one before it, given the flips in between.
"""

import argparse
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import pymatching
import stim

import seamgrid

sys.path.append(str(Path(__file__).resolve().parent.parent / "examples/device"))
import lattice_surgery


def joined(blocks: dict[str, stim.Circuit], path: list[str]) -> stim.Circuit:
    """With an observable for each merge, from 2 on, and none for the splits."""
    texts, merges = (
        {name: str(block).replace("OBSERVABLE_INCLUDE(3)", "#") for name, block in blocks.items()},
        1,
    )
    parts = []
    for name in path:
        merges += name == "merge"
        parts.append(texts[name].replace("INCLUDE(2)", f"INCLUDE({merges})"))
    return stim.Circuit("\n".join(parts))


def count_errors(wrong: np.ndarray) -> int:
    """Of rows of observables, numbered as in `joined`. One error makes all later ones wrong."""
    parities = np.column_stack([np.zeros(len(wrong), bool), wrong[:, 2:], wrong[:, 0] ^ wrong[:, 1]])
    return int(np.diff(parities.astype(bool)).sum())


def run_shot(
    run: seamgrid.ProgramRun, blocks: dict[str, stim.Circuit], merges: int, seed: int
) -> tuple[list[str], np.ndarray, list[bool]]:
    """Flips a patch after each merge that gives 0. Returns the blocks, the record and the observables."""
    machine, path, outcomes = stim.TableauSimulator(seed=seed), [], []
    record = np.zeros(0, bool)

    def do(*names: str) -> None:
        nonlocal record
        for name in names:
            machine.do(blocks[name])
            bits = np.array(machine.current_measurement_record()[len(record) :], bool)
            record = np.append(record, bits)
            run.append(name, bits)
            path.append(name)

    do("start", "idle")
    for _ in range(merges):
        do("merge", "split", "idle")
        while (outcome := run.outcome(2)) is None:
            do("idle")
        outcomes.append(outcome)
        if not outcome:
            do("flip", "idle")
    do("end")
    while not (update := run.read(60)).completes_shot:
        pass
    return path, record, [*update.observables[:2], *outcomes]


def replay(
    run: seamgrid.ProgramRun, blocks: dict[str, stim.Circuit], path: list[str], record: np.ndarray
) -> list[bool]:
    """The observables of `joined`."""
    sizes = {name: block.num_measurements for name, block in blocks.items()}
    for name, bits in zip(
        path, np.split(record, np.cumsum([sizes[name] for name in path[:-1]])), strict=True
    ):
        run.append(name, bits)
    updates = [run.read(60)]
    while not updates[-1].completes_shot:
        updates.append(run.read(60))
    return [
        *updates[-1].observables[:2],
        *(each.value for update in updates for each in update.outcomes if each.observable == 2),
    ]


def compare(
    blocks: dict[str, stim.Circuit], programs: list[seamgrid.Program], merges: int, shots: int, seed: int
) -> list[int]:
    """The errors of each program, of whole shots and of PyMatching, in shots that take one run's branches."""
    path, first, observables = run_shot(programs[0].open(), blocks, merges, seed)
    circuit = joined(blocks, path)
    records = np.vstack([first, circuit.compile_sampler(seed=seed).sample(shots - 1)])
    events, flips = circuit.compile_m2d_converter().convert(measurements=records, separate_observables=True)
    _, truth = circuit.reference_detector_and_observable_signs()
    answers = [
        np.array([replay(run, blocks, path, record) for record in records])
        for run in map(seamgrid.Program.open, programs)
    ]
    assert list(answers[0][0]) == observables
    dem = circuit.detector_error_model(decompose_errors=True)
    whole = seamgrid.Decoder(seamgrid.Model.from_detector_error_model(dem).with_window(core=0))
    matching = pymatching.Matching.from_detector_error_model(dem, enable_correlations=True)
    predictions = [whole.decode_batch(events), matching.decode_batch(events, enable_correlations=True)]
    return [
        *(count_errors(each != truth) for each in answers),
        *(count_errors(each != flips) for each in predictions),
    ]


def compare_windows(options: argparse.Namespace, seed: int) -> list[int]:
    blocks = lattice_surgery.blocks(options.distance, options.p_bulk, options.p_seam)
    windows = [(None, None), *(map(int, each.split(",")) for each in options.windows)]
    programs = [seamgrid.Program(blocks, after=lattice_surgery.AFTER, core=c, buffer=b) for c, b in windows]
    return compare(blocks, programs, options.merges, options.shots, seed)


def time_program(options: argparse.Namespace) -> None:
    blocks = lattice_surgery.blocks(options.distance, options.p_bulk, options.p_seam)
    start = time.process_time()
    program = seamgrid.Program(blocks, after=lattice_surgery.AFTER)
    print(f"compiled in {time.process_time() - start:.1f} s: core {program.core}, buffer {program.buffer}")
    path = ["start", "idle", *["merge", "split", "idle", "flip", "idle"] * options.merges, "end"]
    circuit, run = joined(blocks, path), program.open()
    records = circuit.compile_sampler(skip_reference_sample=True).sample(20)
    start = time.process_time()
    for record in records:
        replay(run, blocks, path, record)
    rounds = len(records) * (4 * options.distance + 1) * options.merges
    print(f"{1e6 * (time.process_time() - start) / rounds:.2f} µs a round, from Python", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--distance", type=int, default=5)
    parser.add_argument("--p_bulk", type=float, default=0.001)
    parser.add_argument("--p_seam", type=float, default=0.05)
    parser.add_argument("--merges", type=int, default=50)
    parser.add_argument("--runs", type=int, default=4, help="with branches of their own")
    parser.add_argument("--shots", type=int, default=500, help="of each run's joined circuit")
    parser.add_argument(
        "--windows", metavar="CORE,BUFFER", nargs="*", default=[], help="to try, besides the default"
    )
    options = parser.parse_args()
    time_program(options)
    with ProcessPoolExecutor(4) as pool:
        seeds = np.random.default_rng().integers(2**60, size=options.runs).tolist()
        totals = [sum(each) for each in zip(*pool.map(partial(compare_windows, options), seeds), strict=True)]
    for name, errors in zip(["program", *options.windows, "whole", "PyMatching"], totals, strict=False):
        print(f"{name:12} {errors:7} errors, {errors / max(totals[-2], 1):.3f} times those of whole shots")


if __name__ == "__main__":
    main()
