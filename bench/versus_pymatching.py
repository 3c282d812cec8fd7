#!/usr/bin/env python3
"""Compares `seamgrid count_mistakes --time` with PyMatching's, on the same shots and one core each.

    .venv/bin/python bench/versus_pymatching.py                    # twelve points on a 10% seam
    .venv/bin/python bench/versus_pymatching.py --suite irregular  # other kinds of model
    .venv/bin/python bench/versus_pymatching.py --fraction 0.1 --only d15

Both times cover reading the b8 file and decoding it, and not building the graph. Each is the best of the
repeats, which alternate between the programs. Shots are drawn afresh unless --data already has them.
The last lines are geometric means. Those of errors take the points where PyMatching makes 100 or more.
"""

import argparse
import itertools
import re
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import stim

from seamgrid._core import RULES
from seamgrid.circuits import error_model, modular_memory
from variants import with_per_qubit_noise, without_coordinates, without_loops

SHOTS_BY_DISTANCE = {15: 20_000, 25: 4_000, 35: 1_500, 51: 400}


@dataclass(frozen=True)
class Point:
    distance: int
    p_bulk: float
    variant: str = ""
    modules: tuple[int, int] = (2, 1)
    changes: tuple[Callable[[stim.Circuit], stim.Circuit], ...] = ()

    @property
    def name(self) -> str:
        return f"d{self.distance}_p{self.p_bulk}" + (f"_{self.variant}" if self.variant else "")

    def circuit(self) -> stim.Circuit:
        circuit = modular_memory(
            distance=self.distance, rounds=2 * self.distance, p_bulk=self.p_bulk, modules=self.modules
        )
        for change in self.changes:
            circuit = change(circuit)
        return circuit


SUITES = {
    "seam": [Point(d, p) for d in SHOTS_BY_DISTANCE for p in (0.001, 0.003, 0.005)],
    "irregular": [
        Point(15, 0.003, "per_qubit", changes=(with_per_qubit_noise,)),
        Point(25, 0.003, "per_qubit", changes=(with_per_qubit_noise,)),
        Point(15, 0.003, "2x2", modules=(2, 2)),
        Point(15, 0.003, "3x1", modules=(3, 1)),
        Point(25, 0.003, "1x1", modules=(1, 1)),
        Point(15, 0.003, "no_coordinates", changes=(without_coordinates,)),
        Point(15, 0.003, "no_loops", changes=(without_loops,)),
        Point(15, 0.003, "all_three", changes=(with_per_qubit_noise, without_loops, without_coordinates)),
    ],
}


def make_files(point: Point, data: Path, fraction: float) -> None:
    dem, shots = data / f"{point.name}.dem", data / f"{point.name}.b8"
    if dem.exists() and shots.exists():
        return
    circuit = point.circuit()
    count = max(1, round(SHOTS_BY_DISTANCE[point.distance] * fraction))
    circuit.compile_detector_sampler().sample_write(
        count, filepath=shots, format="b8", append_observables=True
    )
    error_model(circuit).to_file(dem)


@dataclass(frozen=True, order=True)
class Run:
    seconds: float
    mistakes: int
    shots: int


def count_mistakes(command: list[str], stem: Path) -> Run:
    files = ["--dem", f"{stem}.dem", "--in", f"{stem}.b8", "--in_format", "b8"]
    done = subprocess.run(
        [*command, *files, "--in_includes_appended_observables", "--time"], capture_output=True, text=True
    )
    time = re.search(r"Total decoding time: (\d+)us", done.stderr)
    if done.returncode != 0 or not time:
        sys.exit(f"{command[0]} failed: {done.stderr}")
    mistakes, shots = done.stdout.split("/")
    return Run(int(time[1]) / 1e6, int(mistakes), int(shots))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--suite", choices=list(SUITES), default="seam")
    parser.add_argument("--only", default="", help="a regular expression for the names of the points to run")
    parser.add_argument("--earlier", type=Path, help="a program with version 1 of the rules, to run as well")
    parser.add_argument("--fraction", type=float, default=1, help="of the usual number of shots")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=4, help="points whose files are made at once")
    parser.add_argument("--data", type=Path, help="keep the models and shots here, and use those it has")
    parser.add_argument("--program", type=Path, default=Path(__file__).parents[1] / "build" / "seamgrid")
    return parser.parse_args()


def compare(points: list[Point], data: Path, args: argparse.Namespace) -> None:
    pymatching = [str(Path(sys.executable).parent / "pymatching"), "count_mistakes"]
    commands = {rule: [str(args.program), "count_mistakes", "--rule", rule] for rule in RULES}
    commands |= {"PyMatching": pymatching, "correlated PyMatching": [*pymatching, "--enable_correlations"]}
    if args.earlier:
        commands["earlier plain"] = [str(args.earlier), "count_mistakes"]
        commands["earlier correlated"] = [str(args.earlier), "count_mistakes", "--enable_correlations"]
    columns = ["point", "shots"]
    columns += [f"{name} {unit}" for unit in ("ns/defect", "errors") for name in commands]
    print("| " + " | ".join(columns) + " |\n" + "|---" * len(columns) + "|")
    rows = []
    for point in points:
        repeats = [
            {name: count_mistakes(command, data / point.name) for name, command in commands.items()}
            for _ in range(args.repeats)
        ]
        best = {name: min(repeat[name] for repeat in repeats) for name in commands}
        # The appended observable is counted too. It is less than one bit in 400.
        defects = int(np.unpackbits(np.fromfile(data / f"{point.name}.b8", np.uint8)).sum())
        rows.append(best)
        cells = [point.name, best["plain"].shots]
        cells += [f"{run.seconds / defects * 1e9:.1f}" for run in best.values()]
        cells += [run.mistakes for run in best.values()]
        print("| " + " | ".join(map(str, cells)) + " |", flush=True)
    print()
    for rule, other in itertools.product(RULES, ("PyMatching", "correlated PyMatching")):
        speed_up = statistics.geometric_mean(row[other].seconds / row[rule].seconds for row in rows)
        ratios = [
            max(row[rule].mistakes, 1) / row[other].mistakes for row in rows if row[other].mistakes >= 100
        ]
        errors = (
            f", with {statistics.geometric_mean(ratios):.3f} of its errors at {len(ratios)} points"
            if ratios
            else ""
        )
        print(f"{rule} is {speed_up:.1f} times as fast as {other}{errors}")


def main() -> None:
    args = parse_arguments()
    points = [point for point in SUITES[args.suite] if re.search(args.only, point.name)]
    if not points:
        sys.exit(f"no point matches {args.only!r}; there are {[point.name for point in SUITES[args.suite]]}")
    with tempfile.TemporaryDirectory() as scratch:
        data = args.data or Path(scratch)
        data.mkdir(parents=True, exist_ok=True)
        with ProcessPoolExecutor(args.jobs) as pool:
            for made in [pool.submit(make_files, point, data, args.fraction) for point in points]:
                made.result()
        compare(points, data, args)


if __name__ == "__main__":
    main()
