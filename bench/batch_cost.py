"""Runs many small streams as a job on five local nodes, and measures the CPU time that each batch takes."""

import argparse
import json
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

from idle_nodes import children, cpu_seconds
from stopped_units import PROGRAM

NODES = 5
ROUNDS = 5  # Of a shot, which is one window, and so one batch.
GROUPS = 50


def workload(streams: int, each: float | None, seed: int) -> str:
    """Unless `each` sets their batches a second, streams send from 10 to 50, and 18 on average."""
    lines = []
    for group in range(GROUPS):
        place = (group + 0.5) / GROUPS
        rate = ROUNDS * (each or 10 + 2 * place + 38 * place**4.4)
        count = len(range(group, streams, GROUPS))
        shape = f"distance = 5, p_bulk = 0.001, p_seam = 0.01, rounds_per_shot = {ROUNDS}"
        lines += [f"  {{ count = {count}, {shape}, rate = {rate:.2f} }},"] * (count != 0)
    return "\n".join(['name = "batches"', "seconds = 3000", f"seed = {seed}", "streams = [", *lines, "]\n"])


def usage(nodes: list[int]) -> Counter[str]:
    """Microseconds by kind of process. A node's loop is its first thread, and counts in both."""
    total: Counter[str] = Counter()
    for node in nodes:
        total["node"] += round(1e6 * cpu_seconds(node))
        total["loop"] += int(Path(f"/proc/{node}/task/{node}/schedstat").read_text().split()[0]) // 1000
        for child in children(node):
            words = Path(f"/proc/{child}/cmdline").read_text().split("\0")
            kind = "generator" if "generator" in words else "unit" if "unit" in words else "etcd"
            total[kind] += round(1e6 * cpu_seconds(child))
    return total


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, nargs="?", default=PROGRAM)
    parser.add_argument("--streams", type=int, default=1000)
    parser.add_argument("--each", type=float, help="batches a second of every stream")
    parser.add_argument("--seconds", type=float, default=20, help="that are measured")
    parser.add_argument("--seed", type=int, default=time.time_ns() % 2**31)
    parser.add_argument("--tls", action="store_true")
    arguments = parser.parse_args()

    with tempfile.TemporaryDirectory() as scratch:
        home = Path(scratch, "cluster")
        Path(scratch).chmod(0o711)  # Nodes that root starts run as another user.

        def seamgrid(*words: object, check: bool = True) -> str:
            where = ["--dir", home] if words[0] in ("up", "down") else ["--cluster", home / "cluster.toml"]
            command = [str(word) for word in (arguments.program, *words, *where)]
            return subprocess.run(command, check=check, stdout=subprocess.PIPE, text=True, timeout=120).stdout

        def status(of: str) -> list[dict[str, Any]]:
            return list(json.loads(seamgrid("status", "--json", check=False))[of])

        def sample() -> tuple[float, Counter[str]]:
            rounds = sum(stream["acknowledged"] for stream in status("streams"))
            return time.monotonic(), usage(pids) + Counter(rounds=rounds)

        Path(scratch, "job.toml").write_text(workload(arguments.streams, arguments.each, arguments.seed))
        try:
            seamgrid("up", "--nodes", NODES, "--replicas", NODES, "--units", 1, *["--tls"] * arguments.tls)
            pids = [node["pid"] for node in status("nodes")]
            job = seamgrid("submit", Path(scratch, "job.toml")).split()[-1]
            deadline = time.monotonic() + 120
            while not json.loads(seamgrid("job", "show", job, "--json"))["started"]:
                assert time.monotonic() < deadline, "the job doesn't start"
                time.sleep(0.5)
            time.sleep(11)  # The reference decoder's free time is spent by then.
            start, before = sample()
            time.sleep(arguments.seconds)
            end, after = sample()
            turns = [node.get("longest_turn_ms") for node in status("nodes")]
            seamgrid("job", "cancel", job)
            seamgrid("job", "wait", job, check=False)
            seamgrid("job", "fetch", job, "--out", Path(scratch, "out"), check=False)
            report = json.loads(Path(scratch, "out/report.json").read_text())
        finally:
            seamgrid("down", check=False)

    used, seconds = after - before, end - start
    batches = used["rounds"] / ROUNDS
    assert report["wrong"] == report["missing"] == 0, report
    print(
        f"{batches / seconds:.0f} batches/s, none wrong or missing, lag p99 {report['lag_ms']['p99']:.1f} ms"
    )
    if None not in turns:
        print("longest turns:", ", ".join(f"{turn:.1f}" for turn in turns), "ms")
    print(f"a stream costs a replica {used['node'] / NODES / arguments.streams / seconds:.1f} us/s")
    each = {kind: micros / batches for kind, micros in used.items()}
    print(f"us for each batch: units {each['unit']:.1f}, one loop {each['loop'] / NODES:.2f}")
    print(f"us for each batch: nodes {each['node']:.1f}, generators {each['generator']:.1f}")


if __name__ == "__main__":
    main()
