"""Runs a sweep on three local nodes while some unit is always stopped, and now and then one is killed."""

import argparse
import contextlib
import json
import os
import random
import signal
import subprocess
import tempfile
import time
from pathlib import Path

PROGRAM = Path(__file__).resolve().parent.parent / "build" / "seamgrid"
SHORTEST_STOP_S = 0.05
LONGEST_STOP_S = 5.0
KILL_CHANCE = 0.3


def seamgrid(*arguments: object) -> str:
    command = [str(word) for word in (PROGRAM, *arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def unit_pids(cluster_file: Path) -> list[int]:
    nodes = json.loads(seamgrid("status", "--cluster", cluster_file, "--json"))["nodes"]
    return [pid for node in nodes for pid in node["unit_pids"]]


def disturb(sweep: subprocess.Popen[bytes], cluster_file: Path) -> tuple[int, int]:
    """Returns how many units were stopped, and how many of those were then killed."""
    stops = kills = 0
    pids = unit_pids(cluster_file)
    while sweep.poll() is None:
        pid = random.choice(pids)
        until = time.monotonic() + SHORTEST_STOP_S * (LONGEST_STOP_S / SHORTEST_STOP_S) ** random.random()
        ending = signal.SIGKILL if random.random() < KILL_CHANCE else signal.SIGCONT
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGSTOP)
            try:
                pids = [other for other in unit_pids(cluster_file) if other != pid]
                time.sleep(max(0.0, until - time.monotonic()))
            finally:
                os.kill(pid, ending)
            stops += 1
            kills += ending == signal.SIGKILL
    return stops, kills


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--scale", type=float, default=0.5)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--calm", action="store_true", help="leave the units alone, for comparison")
    arguments = parser.parse_args()

    with tempfile.TemporaryDirectory() as scratch:
        cluster, out = Path(scratch, "cluster"), Path(scratch, "out")
        cluster_file = cluster / "cluster.toml"
        seamgrid("up", "--nodes", 3, "--dir", cluster)
        try:
            flags = ["--cluster", cluster_file, "--out", out, "--scale", arguments.scale]
            command = [PROGRAM, "sweep", arguments.workload, *flags, "--seconds", arguments.seconds]
            with subprocess.Popen([str(word) for word in command], stdout=subprocess.DEVNULL) as sweep:
                stops, kills = (0, 0) if arguments.calm else disturb(sweep, cluster_file)
        finally:
            seamgrid("down", "--dir", cluster)
        report = json.loads((out / "report.json").read_text())

    keys = ["wrong", "refused", "backlog_slope", "defects_per_s", "multi_unit_share", "cpu_seconds", "lag_ms"]
    summary = {key: report[key] for key in [*keys, "worst_stream_lag_p99_ms"]}
    print(json.dumps({"stops": stops, "kills": kills} | summary))
    return sweep.returncode


if __name__ == "__main__":
    raise SystemExit(main())
