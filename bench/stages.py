"""Runs a workload on three local nodes, and prints each stage's CPU time for a defect beside its floor.

Stages are told apart by process and thread, and within the sweep by its own timing. The floors are
estimates for night.toml on Zen 5 at 3.6 GHz: the work that a stage must do, with warm caches.
"""

import argparse
import json
import secrets
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from stopped_units import PROGRAM

#: Each stage's floor in ns a defect, and the parts that it is made of.
STAGES = {
    "Drawing, coding and checking": (1.2, ("making", "checking")),
    "The rest of the sweep": (2.3, ("client threads", "reference sample", "waking, queues and tallies")),
    "Nodes": (3.0, ("event loops", "other threads", "etcd")),
    "Units, with their rings": (10.3, ("units",)),
}
#: Left out at each end of the run.
MARGIN_S = 2


def thread_times(pid: int) -> dict[Path, tuple[str, int]]:
    """Each thread's name, and its CPU time in ns."""
    times = {}
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            times[task] = (
                (task / "comm").read_text().strip(),
                int((task / "schedstat").read_text().split()[0]),
            )
        except (FileNotFoundError, ProcessLookupError):
            continue  # It has just ended.
    return times


def cpu_by_part(sweep: int, nodes: list[int]) -> dict[Path, tuple[str, int]]:
    """Each thread's part, and its CPU time in ns."""
    parts = {}
    for task, (name, used) in thread_times(sweep).items():
        parts[task] = ("client threads" if name == "seamgrid-client" else "sweep", used)
    for node in nodes:
        for task, (_, used) in thread_times(node).items():
            parts[task] = ("event loops" if task.name == str(node) else "other threads", used)
        children = [
            int(pid)
            for file in Path(f"/proc/{node}/task").glob("*/children")
            for pid in file.read_text().split()
        ]
        for child in children:
            part = "etcd" if Path(f"/proc/{child}/comm").read_text().strip() == "etcd" else "units"
            parts |= {task: (part, used) for task, (_, used) in thread_times(child).items()}
    return parts


def measure(arguments: argparse.Namespace, cluster: Path, out: Path) -> Counter[str]:
    """Each part's ns a defect."""
    status = subprocess.check_output([arguments.program, "status", "--json", "--cluster", cluster])
    nodes = [node["pid"] for node in json.loads(status)["nodes"]]
    command = [arguments.program, "sweep", arguments.workload, "--out", out, "--cluster", cluster]
    command += ["--scale", arguments.scale, "--seconds", arguments.seconds, "--seed", secrets.randbits(53)]
    with subprocess.Popen([str(word) for word in command], stdout=subprocess.DEVNULL) as sweep:
        while not (out / "workload.toml").exists():  # It is written as the clock starts.
            if sweep.poll() is not None:
                sys.exit("The sweep didn't start.")
            time.sleep(0.05)
        time.sleep(MARGIN_S)
        start, before = time.monotonic(), cpu_by_part(sweep.pid, nodes)
        time.sleep(arguments.seconds - 2 * MARGIN_S)
        seconds, after = time.monotonic() - start, cpu_by_part(sweep.pid, nodes)
    if sweep.returncode != 0:
        sys.exit("The sweep failed.")
    report = json.loads((out / "report.json").read_text())
    if report["delivered_by_stop"] < 0.98 * report["due"]:
        print("The load didn't hold, so the time that was measured isn't that of its defects. Lower --scale.")
    costs: Counter[str] = Counter()
    for task, (part, used) in after.items():
        costs[part] += (used - before.get(task, (part, 0))[1]) / (seconds * report["defects_per_s"])
    inside = report["client_ns_per_defect"]
    costs["waking, queues and tallies"] = costs.pop("sweep") - sum(inside.values())
    costs.update(
        {"making": inside["making"], "checking": inside["checking"], "reference sample": inside["reference"]}
    )
    print(f"{report['rounds_per_s'] / 1e6:.2f}M rounds/s, {report['defects_per_s'] / 1e6:.1f}M defects/s")
    return costs


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "workload", type=Path, nargs="?", default=Path(__file__).parent / "workloads/night.toml"
    )
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--program", type=Path, default=PROGRAM)
    arguments = parser.parse_args()
    if arguments.seconds <= 2 * MARGIN_S:
        parser.error(f"--seconds must be more than {2 * MARGIN_S}")

    with tempfile.TemporaryDirectory() as scratch:
        nodes = Path(scratch) / "cluster"
        try:
            subprocess.run([arguments.program, "up", "--dir", nodes], check=True, stdout=subprocess.DEVNULL)
            costs = measure(arguments, nodes / "cluster.toml", Path(scratch) / "out")
        finally:
            subprocess.run(
                [arguments.program, "down", "--dir", nodes], check=False, stdout=subprocess.DEVNULL
            )
    print(f"{'ns a defect':32}{'now':>7}{'floor':>7}{'ratio':>7}")
    everything = (sum(floor for floor, _ in STAGES.values()), tuple(costs))
    for stage, (floor, parts) in (STAGES | {"In all": everything}).items():
        cost = sum(costs[part] for part in parts)
        print(f"{stage:32}{cost:7.1f} {floor:6.1f} {cost / floor:6.1f}")
        for part in parts if stage in STAGES and len(parts) > 1 else ():
            print(f"  {part:30}{costs[part]:7.1f}")


if __name__ == "__main__":
    main()
