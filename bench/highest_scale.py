"""Finds the highest --scale at which a workload holds, and prints each trial.

A trial holds if nothing is wrong, missing or refused, the backlog is flat, and every stream's p99 lag is
within the limit. Scales double or halve until one holds and one doesn't, and then the gap is bisected. Every
trial draws fresh noise, and none is repeated, so a noisy machine gives a low answer.
"""

import argparse
import json
import math
import secrets
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

from holds import is_flat
from stopped_units import PROGRAM

MOST_TRIALS = 12
HEADING = " scale  Mrounds/s  Mdefects/s  lag p50  lag p99  worst p99  server ns  client ns  verdict"


def sweep(arguments: argparse.Namespace, scale: float) -> Any:
    """Returns the report. A wrong or missing correction ends the search."""
    with tempfile.TemporaryDirectory() as out:
        command = [arguments.program, "sweep", arguments.workload, "--out", out, "--scale", scale]
        command += ["--seed", secrets.randbits(53)]
        command += ["--seconds", arguments.seconds] if arguments.seconds else []
        command += ["--cluster", arguments.cluster] if arguments.cluster else []
        done = subprocess.run([str(word) for word in command], capture_output=True, text=True, check=False)
        if done.returncode != 0:
            sys.exit(f"{done.stdout[-2000:]}{done.stderr[-2000:]}The sweep failed at scale {scale}.")
        return json.loads((Path(out) / "report.json").read_text())


def shortfalls(report: Any, lag_limit_ms: float) -> list[str]:
    checks = {
        "refusals": report["refused"] > 0,
        "growing backlog": not is_flat(report),
        "lag": report["worst_stream_lag_p99_ms"] > lag_limit_ms,
    }
    return [name for name, failed in checks.items() if failed]


def trial(arguments: argparse.Namespace, scale: float) -> bool:
    report = sweep(arguments, scale)
    missed = shortfalls(report, arguments.lag_ms)
    lag, cpu = report["lag_ms"], report["cpu_ns_per_defect"]
    print(
        f"{scale:6.3g} {report['rounds_per_s'] / 1e6:10.3f} {report['defects_per_s'] / 1e6:11.1f} "
        f"{lag['p50']:8.1f} {lag['p99']:8.1f} {report['worst_stream_lag_p99_ms']:10.1f} "
        f"{cpu['servers']:10.0f} {cpu['clients']:10.0f}  {', '.join(missed) or 'holds'}",
        flush=True,
    )
    return not missed


def highest(holds: Callable[[float], bool], scale: float, precision: float) -> float | None:
    held, failed = 0.0, math.inf
    for _ in range(MOST_TRIALS):
        held, failed = (scale, failed) if holds(scale) else (held, scale)
        if failed <= held * (1 + precision):
            break
        following = 2 * held if failed == math.inf else math.sqrt(held * failed) or failed / 2
        scale = float(f"{following:.3g}")
        if scale in (held, failed):
            break
    return held or None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--cluster", type=Path, help="default: three fresh local nodes for each trial")
    parser.add_argument("--seconds", type=float, help="of each trial; default: the workload's")
    parser.add_argument("--start", type=float, default=1.0, help="the first scale to try")
    parser.add_argument(
        "--precision", type=float, default=0.1, help="the share by which the answer may be low"
    )
    parser.add_argument(
        "--lag_ms", type=float, default=50, help="the limit; `inf` asks only that it keeps up"
    )
    parser.add_argument("--program", type=Path, default=PROGRAM)
    arguments = parser.parse_args()

    print(f"Lags are in ms, and CPU in ns for each defect.\n{HEADING}", flush=True)
    best = highest(lambda scale: trial(arguments, scale), arguments.start, arguments.precision)
    print(f"highest scale {best or 0}")
    return 0 if best else 1


if __name__ == "__main__":
    sys.exit(main())
