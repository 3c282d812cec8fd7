"""Runs a job under each of some faults, at 80% of the load that the healthy machines hold by themselves.

It needs root, quiet cores, and the programs of e2fsprogs, iproute2 and nftables.

The status is 0 if every row holds, as bench/holds.py judges it. Unlike there, only a
fault's beginning is excused, even if it recurs. A row gives the scale, the verdict, the streams over 50 ms,
the worst one's late share, the lag at p50/p99, the longest gap of a move and of any delivery, the takeovers
and all moves, when `status` first called each machine slow, and the seconds in which most streams were late.
Times count from the fault's beginning.
"""

import argparse
import json
import os
import random
import shutil
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import cache, partial
from pathlib import Path
from typing import Any

import holds
from grey_lab import Lab, isolate
from local_jobs import ROOT

LOAD = 0.8
CALM_S = 5
TRIAL_S = 10
NAMED_WITHIN_S = 10


@dataclass
class Fault:
    act: Callable[[Lab, list[int], float], None]
    nodes: list[int]
    excused_s: float = holds.SLOWING_S


def cpu(share: float, period_s: float = 0.01) -> Fault:
    return Fault(partial(Lab.stutter, share=share, period_s=period_s), [2])


def syncs(ms: int) -> Fault:
    return Fault(partial(Lab.slow_disk, ms=ms), [3])


def kill(*nodes: int) -> Fault:
    return Fault(Lab.kill_for, list(nodes), holds.DEATH_S)


#: By the number of machines.
ROWS = {
    5: {
        "calm": [],
        **{f"cpu{percent}": [cpu(percent / 100)] for percent in (60, 30, 10)},
        "slowed40": [cpu(0.6, 0.1)],
        **{f"syncs{ms}": [syncs(ms)] for ms in (20, 200)},
        "stalls": [cpu(0.94, 5)],
        "flaps": [Fault(Lab.flap, [2], holds.DEATH_S)],
        "link10": [Fault(partial(Lab.slow_link, mbit_s=10), [2])],
        "kill": [kill(2)],
        "pause": [Fault(Lab.pause_for, [2], holds.DEATH_S)],
        "cut": [Fault(Lab.cut_for, [2], holds.DEATH_S)],
        "cpu30+syncs200": [cpu(0.3), syncs(200)],
        "cpu30+kill": [cpu(0.3), kill(3)],
    },
    15: {
        "calm": [],
        "kill456": [kill(4, 5, 6)],
        "kill567": [kill(5, 6, 7)],
        "slowed40+rack": [cpu(0.6, 0.1), Fault(Lab.pause_for, [3, 4, 5], holds.DEATH_S)],
    },
}


class Table:
    def __init__(self, lab: Lab, options: argparse.Namespace) -> None:
        self.lab = lab
        self.options = options

    def start_job(self, scale: float, seconds: float) -> str:
        flags = ["--scale", scale, "--seconds", seconds, "--seed", random.randrange(10**9)]
        job: str = self.lab.run("submit", self.options.workload, *flags).stdout.split()[-1]
        deadline = time.time() + 300
        while not self.show(job).get("started"):
            if time.time() > deadline:
                raise SystemExit(f"job {job} hasn't started")
            time.sleep(0.2)
        return job

    def show(self, job: str) -> Any:
        return json.loads(self.lab.run("job", "show", job, "--json").stdout)

    def end_job(self, job: str) -> Any:
        self.lab.run("job", "wait", job)
        self.lab.run("job", "fetch", job, "--out", self.lab.directory / job)
        report = json.loads((self.lab.directory / job / "report.json").read_text())
        shown, reported = (
            sum(point["shots"] for point in each["points"]) for each in (self.show(job), report)
        )
        if shown != reported:
            raise SystemExit(f"`job show` has {shown} shots, and the report {reported}")
        self.lab.run("job", "delete", job)
        return report

    def highest_scale(self, absent: int) -> float:
        """That holds without so many machines, to within a tenth."""
        nodes = range(2, 2 + absent)
        self.lab.stop(nodes)
        held, failed = 0.0, float("inf")
        scale = self.options.first_scale
        print(f"without {absent}:", end="")
        for _ in range(8):
            verdict = holds.judge(self.end_job(self.start_job(scale, TRIAL_S)), [])
            held, failed = (held, scale) if verdict.shortfalls else (scale, failed)
            print(f" {scale:.2f} {'fails' if verdict.shortfalls else 'holds'}", end="", flush=True)
            if failed < 1.11 * held:
                break
            scale = min(1.5 * held, (held * failed) ** 0.5) if held else failed / 1.5
        print()
        if not held:
            raise SystemExit("no load holds")
        self.lab.start(nodes)
        self.await_all()
        return held

    def await_all(self) -> None:
        deadline = time.time() + 60
        while {node["state"] for node in self.lab.status()["nodes"]} != {"serving"}:
            if time.time() > deadline:
                raise SystemExit("not every node serves")
            time.sleep(0.3)

    def watch_status(self, began: float) -> dict[int, int]:
        named: dict[int, int] = {}
        while time.time() < began + NAMED_WITHIN_S:
            status = self.lab.run("status", "--json", "--timeout_s", 0.5, check=False).stdout
            for node in json.loads(status or "{}").get("nodes", []):
                if node.get("slow"):
                    named.setdefault(node["id"], round(time.time() - began))
            time.sleep(1)
        return named

    def run_row(self, name: str, faults: list[Fault], scale: float) -> bool:
        job = self.start_job(scale, CALM_S + self.options.fault_s + self.options.after_s)
        time.sleep(CALM_S)
        spare_cores = self.lab.hosts.free_cores or os.sched_getaffinity(0)
        with ThreadPoolExecutor(initializer=os.sched_setaffinity, initargs=(0, spare_cores)) as pool:
            began = time.time()
            acts = [pool.submit(fault.act, self.lab, fault.nodes, self.options.fault_s) for fault in faults]
            named = pool.submit(self.watch_status, began).result()
            for act in acts:
                act.result()
        report = self.end_job(job)
        at = began - report["started_unix_s"]
        # A spell of late rounds starts at a multiple of 50 ms.
        verdict = holds.judge(report, [(at - 0.05, at + fault.excused_s) for fault in faults])
        moves, lag = report["moves"], report["lag_ms"]
        print(
            f"{name} {scale:.2f}",
            f"FAILS by {', '.join(verdict.shortfalls)}" if verdict.shortfalls else "holds",
            f"{verdict.streams_over} {verdict.worst_late_share:.1%} lag {lag['p50']:.0f}/{lag['p99']:.0f}",
            f"gap {moves['longest_gap_ms']:.0f}/{report['longest_delivery_gap_ms']:.0f}",
            f"moves {moves['count']}/{sum(len(stream['generators']) - 1 for stream in report['by_stream'])}",
            f"slow {named} late",
            *(
                f"{second - at:.0f}s:{count}"
                for second, count in verdict.late_streams_by_second.most_common(3)
            ),
            flush=True,
        )
        if self.options.out:
            (self.options.out / f"{name}.json").write_text(json.dumps(report | {"fault_at_s": at}))
        self.await_all()
        return not verdict.shortfalls

    def run(self) -> bool:
        rows = ROWS[self.options.nodes]
        highest_scale = cache(self.highest_scale)
        verdicts = []
        for name in self.options.rows or rows:
            harmed = sum(len(fault.nodes) for fault in rows[name])
            scale = self.options.scale or LOAD * highest_scale(harmed)
            verdicts.append(self.run_row(name, rows[name], scale))
        return all(verdicts)

    def keep_logs(self) -> None:
        for node in self.lab.members:
            shutil.copy(self.lab.directory / f"node{node}.log", self.options.out)
            shutil.copy(self.lab.data(node) / "jobs/generator.log", self.options.out / f"generator{node}.log")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument(
        "rows", nargs="*", help="\n".join(f"{n}: {' '.join(rows)}" for n, rows in ROWS.items())
    )
    parser.add_argument("--nodes", type=int, choices=ROWS, default=5)
    parser.add_argument("--cores", type=int, default=4, help="of each machine")
    parser.add_argument("--workload", type=Path, default=ROOT / "bench/workloads/night.toml")
    parser.add_argument("--scale", type=float, help="of the clocks, in place of a search")
    parser.add_argument("--first_scale", type=float, default=1, help="that the search tries")
    parser.add_argument("--fault_s", type=float, default=12)
    parser.add_argument("--after_s", type=float, default=9)
    parser.add_argument("--out", type=Path, help="a folder for the reports and logs")
    options = parser.parse_args()
    if unknown := set(options.rows) - set(ROWS[options.nodes]):
        parser.error(f"{options.nodes} machines have no row {', '.join(sorted(unknown))}")
    if options.out:
        options.out.mkdir(parents=True, exist_ok=True)
    isolate()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        Path(scratch).chmod(0o755)  # Nodes that root starts run as another user.
        table = Table(Lab(Path(scratch), options.nodes, options.cores), options)
        try:
            table.lab.start(table.lab.members)
            table.await_all()
            return 0 if table.run() else 1
        finally:
            if options.out:
                table.keep_logs()
            table.lab.destroy()


if __name__ == "__main__":
    sys.exit(main())
