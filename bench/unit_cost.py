#!/usr/bin/env python3
"""What a unit's whole job costs on a workload's mix of models, step by step, beside each step's floor.

    cmake --build build --target unit_cost
    .venv/bin/python bench/unit_cost.py --folder /tmp/night build/unit_cost:correlated

Each argument is PROGRAM:RULE. Several take turns every few milliseconds on the same defects, in shuffled
order, and are compared with the first. `--build_for CHECKOUT` makes the program for another built checkout,
such as a release, as FOLDER/other. SEAMGRID_SIMD picks the instruction set.
"""

import argparse
import os
import random
import statistics
import subprocess
import tomllib
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

from seamgrid.circuits import error_model, modular_memory

BENCH = Path(__file__).parent
BATCH_SECONDS = 0.005
ENDLESS_ROUNDS = 1500  # An endless stream's rounds come in multiples of this, so that it has whole windows.

# In the order of decode/step_clock.h: cycles a defect under `correlated` on the night, with warm caches
# and no mispredicted branches. journal/decisions/kernel-2.md works them out.
FLOORS = {
    "other": 0.0,
    "unpack": 0.6,
    "place": 0.9,
    "guide": 4.0,
    "pair": 9.0,
    "look": 10.4,
    "wake": 2.7,
    "merge": 3.0,
    "relabel": 1.3,
    "peel": 0.8,
    "list": 1.5,
    "junction": 0.5,
    "check": 0.7,
    "pack": 0.6,
}


def write_model(path: Path, device: dict[str, Any]) -> None:
    if not path.exists():
        error_model(modular_memory(rounds=10, **device)).to_file(path)


def write_input(folder: Path, workload: Path, seconds: float, seed: int) -> None:
    """Each stream gets whole shots, as many on average as it sends in that time."""
    draws = random.Random(seed)
    devices: dict[Path, dict[str, Any]] = {}
    lines: list[str] = []
    for stream in tomllib.loads(workload.read_text())["streams"]:
        device = {key: stream[key] for key in ("distance", "modules", "p_bulk", "p_seam", "basis")}
        model = "d{distance}_{modules[0]}x{modules[1]}_{p_bulk}_{p_seam}_{basis}.dem".format(**device)
        length = stream["rounds_per_shot"]
        unit = length or ENDLESS_ROUNDS
        for _ in range(stream["count"]):
            rounds = unit * int(stream["rate"] * seconds / unit + draws.random())
            if rounds != 0:
                devices[folder / model] = device
                name = f"{seed}_{len(lines)}_{model}_{length}_{rounds}"
                lines.append(f"{name} {model} {length} {rounds} {1 + int(stream['rate'] * BATCH_SECONDS)}\n")
    (folder / "streams.txt").write_text("".join(lines))
    with ProcessPoolExecutor(4) as pool:
        list(pool.map(write_model, devices, devices.values()))


def build_for(checkout: Path, program: Path) -> None:
    libraries = [str(path) for path in checkout.glob("build/src/*/libsg_*.a")]
    defines = ["FMT_SHARED", "MSGPACK_NO_BOOST", "SPDLOG_COMPILED_LIB", "SPDLOG_FMT_EXTERNAL"]
    subprocess.run(
        ["g++", "-std=c++20", "-O2", f"-I{checkout}/src", *(f"-D{name}" for name in defines)]
        + [
            str(BENCH / "unit_cost.cc"),
            "-o",
            str(program),
            "-Wl,--start-group",
            *libraries,
            "-Wl,--end-group",
        ]
        + ["-lspdlog", "-lfmt", "-lxxhash", "-ljemalloc", "-lssl", "-lcrypto", "-pthread"],
        check=True,
    )


def ask(program: "subprocess.Popen[str]", request: str) -> list[float]:
    assert program.stdin is not None
    assert program.stdout is not None
    print(request, file=program.stdin, flush=True)
    return [float(word) for word in program.stdout.readline().split()]


Turn = tuple[int, str]  # An entry's number, and a request.
Answers = list[list[list[float]]]  # By slice and pass.


def per_defect(answers: Answers) -> list[float]:
    """Each slice counts with its median pass, which leaves out the host's pauses."""
    medians = [[statistics.median(column) for column in zip(*passes, strict=True)] for passes in answers]
    sums = [sum(column) for column in zip(*medians, strict=True)]
    return [total / sums[0] for total in sums[1:]]


def report(names: list[str], answers: dict[Turn, Answers]) -> None:
    rows = {"floor": list(FLOORS.values())}
    first = answers[0, "time"]
    for (i, request), its in answers.items():
        costs = per_defect(its)
        if request == "time":
            ratios = [
                sum(passes[n][1] for passes in its) / sum(passes[n][1] for passes in first)
                for n in range(len(its[0]))
            ]
            print(
                f"{names[i]}: {costs[0]:.1f} ns a defect, {costs[0] / per_defect(first)[0]:.3f} of the first"
                f" (whole passes: {min(ratios):.3f} to {max(ratios):.3f})"
            )
        elif costs:
            rows[names[i] + (", warm" if request == "warm" else "")] = costs
    print(*(f"{step:>5}" for step in [*FLOORS, "all"]), "(cycles a defect)")
    for name, row in rows.items():
        cells = zip([*FLOORS, "all"], [*row, sum(row)], strict=True)
        print(*(f"{cycles:{max(len(step), 5)}.1f}" for step, cycles in cells), name)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("entries", nargs="+", metavar="PROGRAM:RULE")
    parser.add_argument("--folder", type=Path, required=True, help="keeps the models and the defects")
    parser.add_argument("--workload", type=Path, default=BENCH / "workloads/night.toml")
    parser.add_argument("--seconds", type=float, default=0.15, help="of the workload")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--passes", type=int, default=7)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--warm", action="store_true", help="also time the steps of each job's second run")
    parser.add_argument("--memory", action="store_true", help="also print the scratch that a unit ends with")
    parser.add_argument("--build_for", type=Path, metavar="CHECKOUT")
    args = parser.parse_args()

    args.folder.mkdir(parents=True, exist_ok=True)
    write_input(args.folder, args.workload, args.seconds, args.seed)
    if args.build_for:
        build_for(args.build_for, args.folder / "other")
    entries = [tuple(entry.rsplit(":", 1)) for entry in args.entries]
    programs: dict[str, subprocess.Popen[str]] = {}
    for path, rule in entries:
        if path not in programs:
            command = [path, str(args.folder), str(args.threads)]
            programs[path] = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
            )
        ask(programs[path], f"time {rule} 0 1")

    slices = 200 if args.threads == 1 else 20  # A turn waits for its slowest thread.
    requests = ["time", "steps", "warm"] if args.warm else ["time", "steps"]
    turns = [(i, request) for i in range(len(entries)) for request in requests]
    answers: dict[Turn, Answers] = {turn: [[] for _ in range(slices)] for turn in turns}
    for _ in range(args.passes):
        if args.threads == 1:  # Cores of a shared host differ, so all take the same.
            core = random.choice(list(os.sched_getaffinity(0)))
            for program in programs.values():
                os.sched_setaffinity(program.pid, {core})
        for share in range(slices):
            for i, request in random.sample(turns, len(turns)):
                path, rule = entries[i]
                # A program's turns are at different places in the jobs, lest one warm the next one.
                its = [turn for turn in turns if entries[turn[0]][0] == path]
                place = (share + its.index((i, request)) * slices // len(its)) % slices
                answers[i, request][place].append(ask(programs[path], f"{request} {rule} {place} {slices}"))
    report(args.entries, answers)
    for path, rule in entries if args.memory else []:
        print(f"{path}:{rule}: {ask(programs[path], f'memory {rule} 0 1')[1] / 1e6:.1f} MB of scratch")


if __name__ == "__main__":
    main()
