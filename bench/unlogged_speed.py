"""Shots a second of points without a clock, on the cores that this process may use.

It compares `seamgrid sweep`, a job on three local nodes, `sinter collect` with our decoder, and optionally
another build, such as the first release. Building models and starting up are left out of each.
"""

import argparse
import json
import os
import resource
import subprocess
import tempfile
import time
from pathlib import Path

import sinter

from seamgrid.circuits import modular_memory
from seamgrid.sinter import decoders
from stopped_units import PROGRAM

P_BULK, P_SEAM = 0.001, 0.08
CORES = len(os.sched_getaffinity(0))


def run(*command: object) -> str:
    return subprocess.run([str(word) for word in command], check=True, capture_output=True, text=True).stdout


def write_workload(folder: Path, distance: int, seconds: float) -> Path:
    """Only a build that sends such points through its nodes heeds `count`."""
    lines = [f"seconds = {seconds}", "[[streams]]", f"count = {CORES}", f"distance = {distance}"]
    lines += [
        f"rounds_per_shot = {distance}",
        f"p_bulk = {P_BULK}",
        f"p_seam = {P_SEAM}",
        'rule = "correlated"',
    ]
    (folder / "workload.toml").write_text("\n".join(lines))
    return folder / "workload.toml"


def speed(out: Path) -> float:
    report = json.loads((out / "report.json").read_text())
    return float(report["points"][0]["shots"] / report.get("unlogged", report)["seconds"])


def sweep(program: Path, workload: Path) -> tuple[float, float]:
    """Also the bytes a second that it wrote, plots included."""
    with tempfile.TemporaryDirectory(dir=workload.parent) as out:
        blocks, start = resource.getrusage(resource.RUSAGE_CHILDREN).ru_oublock, time.monotonic()
        run(program, "sweep", workload, "--out", out)
        written = 512 * (resource.getrusage(resource.RUSAGE_CHILDREN).ru_oublock - blocks)
        return speed(Path(out)), written / (time.monotonic() - start)


def job(cluster_file: Path, workload: Path) -> float:
    with tempfile.TemporaryDirectory() as out:
        job_id = run(PROGRAM, "submit", workload, "--cluster", cluster_file).split()[-1]
        run(PROGRAM, "job", "wait", job_id, "--cluster", cluster_file)
        run(PROGRAM, "job", "fetch", job_id, "--out", out, "--cluster", cluster_file)
        return speed(Path(out))


def collect(distance: int, seconds: float) -> float:
    """The shots over the workers' own seconds, so neither their start nor the manager counts."""
    circuit = modular_memory(distance=distance, rounds=distance, p_bulk=P_BULK, p_seam=P_SEAM)
    name = next(name for name in decoders() if "correlated" in name)
    shots, busy = 0, 0.0
    for progress in sinter.iter_collect(
        num_workers=CORES,
        tasks=[sinter.Task(circuit=circuit)],
        decoders=[name],
        custom_decoders=decoders(),
        max_shots=10**12,
    ):
        shots += sum(stats.shots for stats in progress.new_stats)
        busy += sum(stats.seconds for stats in progress.new_stats)
        if busy >= seconds * CORES:
            break
    return shots / busy * CORES


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--distances", type=int, nargs="+", default=[3, 5, 15, 51])
    parser.add_argument("--seconds", type=float, default=8)
    parser.add_argument("--other", type=Path, help="another build's program")
    arguments = parser.parse_args()
    print(f"Shots a second on {CORES} cores")
    print("   d      sweep  its MB/s        job     sinter      other  its MB/s")
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        for distance in arguments.distances:
            workload = write_workload(folder, distance, arguments.seconds)
            ours, written = sweep(PROGRAM, workload)
            run(PROGRAM, "up", "--nodes", 3, "--dir", folder / "cluster")
            try:
                on_nodes = job(folder / "cluster" / "cluster.toml", workload)
            finally:
                run(PROGRAM, "down", "--dir", folder / "cluster")
            row = f"{distance:4} {ours:10.3g} {written / 1e6:9.2f} {on_nodes:10.3g}"
            row += f" {collect(distance, arguments.seconds):10.3g}"
            if arguments.other:
                theirs, written = sweep(arguments.other, workload)
                row += f" {theirs:10.3g} {written / 1e6:9.2f}"
            print(row, flush=True)


if __name__ == "__main__":
    main()
