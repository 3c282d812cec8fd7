"""Shows where each machine's time goes while a cluster runs.

machine_time.py record --seconds 400 >machine0.jsonl     # on each machine
machine_time.py table machine*.jsonl --span FROM UNTIL   # in Unix times
"""

import argparse
import json
import time
from collections import Counter
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_S = 100
SECTOR_BYTES = 512


def role_of(process: Path) -> str:
    """The verb of one of Seamgrid's processes, `etcd`, or `other`."""
    program, verb, *_ = [*(process / "cmdline").read_text().split("\0"), ""]
    # A node starts its generator as /proc/self/exe.
    return {"seamgrid": verb, "exe": verb, "etcd": "etcd"}.get(Path(program).name, "other")


def thread_seconds() -> dict[tuple[str, str], float]:
    """For how long each thread has run, and waited for a core."""
    seconds = {}
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):  # It may end at any time.
            role = role_of(process)
            for thread in (process / "task").iterdir():
                ran, waited, _ = (thread / "schedstat").read_text().split()
                seconds[f"{role} runs", thread.name] = int(ran) / 1e9
                seconds[f"{role} waits", thread.name] = int(waited) / 1e9
    return seconds


def counters() -> dict[tuple[str, str], float]:
    """Each only rises. Those whose keys have the same first part add up."""
    counts = thread_seconds()
    ticks = Path("/proc/stat").read_text().split()[1:]
    for state, count in zip(CPU_STATES, ticks, strict=False):
        counts[f"cpu {state}", ""] = int(count) / TICKS_PER_S
    for link in Path("/sys/class/net").iterdir():
        counts[f"MB sent on {link.name}", ""] = int((link / "statistics/tx_bytes").read_text()) / 1e6
    for disk in Path("/sys/block").iterdir():
        figures = [int(each) for each in (disk / "stat").read_text().split()]
        counts[f"MB written to {disk.name}", ""] = figures[6] * SECTOR_BYTES / 1e6
        counts[f"{disk.name} is busy", ""] = figures[9] / 1e3
    return counts


def record(seconds: int) -> None:
    """Prints what each second added."""
    before = counters()
    for _ in range(seconds):
        time.sleep(1)
        now, added = counters(), Counter[str]()
        for key, count in now.items():
            added[key[0]] += count - before.get(key, 0)
        print(json.dumps({"until": time.time(), "added": +added}), flush=True)
        before = now


def rates(log: Path, start: float, end: float) -> dict[str, float]:
    samples = [json.loads(line) for line in log.read_text().splitlines()]
    totals, seconds = Counter[str](), 0.0
    for earlier, sample in pairwise(samples):
        if start <= earlier["until"] and sample["until"] <= end:
            totals.update(sample["added"])
            seconds += sample["until"] - earlier["until"]
    return {name: total / seconds for name, total in totals.items()}


def table(logs: list[Path], span: tuple[float, float]) -> None:
    machines = [rates(log, *span) for log in logs]
    print("| A second's |", " | ".join(log.stem for log in logs), "| Mean |")
    print("|---" * (len(logs) + 2) + "|")
    for name in sorted({name for machine in machines for name in machine}):
        row = [machine.get(name, 0) for machine in machines]
        if max(row) >= 0.005:
            print(f"| {name} |", " | ".join(f"{each:.2f}" for each in [*row, sum(row) / len(row)]), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    verbs = parser.add_subparsers(dest="verb", required=True)
    verbs.add_parser("record").add_argument("--seconds", type=int, required=True)
    tabling = verbs.add_parser("table")
    tabling.add_argument("logs", type=Path, nargs="+")
    tabling.add_argument("--span", type=float, nargs=2, required=True, metavar=("FROM", "UNTIL"))
    options = vars(parser.parse_args())
    {"record": record, "table": table}[options.pop("verb")](**options)


if __name__ == "__main__":
    main()
