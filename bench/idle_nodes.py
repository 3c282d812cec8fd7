"""Starts a local cluster, and measures what its idle nodes cost, with their etcds and one unit each."""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

from stopped_units import PROGRAM


def cpu_seconds(pid: int) -> float:
    """The scheduler's exact count, for the threads that still run."""
    return (
        sum(int(path.read_text().split()[0]) for path in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9
    )


def children(pid: int) -> list[int]:
    return [
        int(word)
        for path in Path(f"/proc/{pid}/task").glob("*/children")
        for word in path.read_text().split()
    ]


def usage(nodes: list[int]) -> Counter[str]:
    """Microseconds by kind of process."""
    total: Counter[str] = Counter()
    for node in nodes:
        total["node"] += round(1e6 * cpu_seconds(node))
        for child in children(node):
            kind = "etcd" if Path(f"/proc/{child}/comm").read_text().startswith("etcd") else "unit"
            total[kind] += round(1e6 * cpu_seconds(child))
    return total


def sockets(pid: int) -> int:
    return sum(os.path.realpath(path).count("socket:") for path in Path(f"/proc/{pid}/fd").iterdir())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=100)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--program", type=Path, default=PROGRAM)
    parser.add_argument("--tls", action="store_true")
    arguments = parser.parse_args()

    def timed(*words: object) -> tuple[float, str]:
        start = time.perf_counter()
        output = subprocess.check_output([str(word) for word in (arguments.program, *words)], text=True)
        return time.perf_counter() - start, output

    with tempfile.TemporaryDirectory() as scratch:
        flags = ["--nodes", arguments.nodes, "--replicas", 5, "--units", 1, *["--tls"] * arguments.tls]
        try:
            up_s, _ = timed("up", "--dir", scratch, *flags)
            status_s, status = timed("status", "--cluster", f"{scratch}/cluster.toml", "--json")
            nodes = [node["pid"] for node in json.loads(status)["nodes"]]
            time.sleep(12)  # Until the links of the start have been dropped.
            before, start = usage(nodes), time.perf_counter()
            time.sleep(arguments.seconds)
            used, seconds = usage(nodes) - before, time.perf_counter() - start
            typical_sockets = sorted(map(sockets, nodes))[len(nodes) // 2]
        finally:
            timed("down", "--dir", scratch)
    shares = {kind: micros / 1e4 / seconds / len(nodes) for kind, micros in used.items()}
    parts = ", ".join(f"{kind} {share:.2f}" for kind, share in shares.items())
    print(f"{len(nodes)} nodes: each takes {sum(shares.values()):.2f}% of a core ({parts})")
    print(f"median sockets {typical_sockets}, up {up_s:.1f} s, status {status_s:.2f} s")


if __name__ == "__main__":
    main()
