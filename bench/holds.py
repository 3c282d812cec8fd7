"""Says whether a sweep or job held under faults, from its report.json. The status is 0 if it did.

A run holds if nothing is wrong, missing or refused, the backlog is flat, and at most 1% of each clocked
stream's rounds had a lag over 50 ms. Corrections are left out if they arrived within 1 s after a machine died
or fell silent, or 3 s after one slowed down. A return excuses nothing.

With the logs of bench/probe.py, a second verdict also leaves out, for each stream of a job, the seconds in
which that stream had no majority: at some moment, most probes of its cell ran, and all of those missed. A
cell must be just its streams' replicas. A stream that was generated in two cells had other replicas, which no
probe pings, so nothing more is left out for it. Use --moved for any other whose replicas changed.

A spell of late rounds is left out only if all of it is excused, so the verdict errs on the strict side.
"""

import argparse
import json
import math
import sys
from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

#: The backlog is flat if it grows by less than this share of the rounds that fall due.
FLAT = 0.005
LATE_SHARE = 0.01
DEATH_S = 1.0
SLOWING_S = 3.0
#: A report names only so many of a stream's last generators.
MOST_GENERATORS = 64

Span = tuple[float, float]
#: Each cell's nodes, and the run's seconds in which it had no majority.
Stalls = dict[frozenset[int], set[int]]


@dataclass
class Verdict:
    shortfalls: list[str]
    #: For each clocked stream.
    excused_s: list[float]
    streams_over: int
    worst_late_share: float
    #: The streams with late rounds that weren't excused, by the second in which a spell began.
    late_streams_by_second: Counter[int]


def is_flat(report: Any) -> bool:
    return bool(report["backlog_slope"] <= FLAT * report["due"] / report["seconds"])


def united(spans: list[Span]) -> list[Span]:
    union: list[Span] = []
    for start, end in sorted(spans):
        if union and start <= union[-1][1]:
            union[-1] = (union[-1][0], max(union[-1][1], end))
        else:
            union.append((start, end))
    return union


def seconds_without_majority(logs: list[list[Any]], started: float) -> set[int]:
    """Takes a log for each machine of a cell. A miss of one alone may be its own stall, which others hide."""
    running: Counter[float] = Counter()
    missing: Counter[float] = Counter()
    for log in logs:
        for changes, spans in (
            (running, [(line["from"], line["until"]) for line in log]),
            (missing, [(start, end) for line in log for start, end in line["misses"]]),
        ):
            for start, end in united(spans):
                changes[start - started] += 1
                changes[end - started] -= 1
    seconds: set[int] = set()
    probes = misses = 0
    for start, end in pairwise(sorted({*running, *missing})):
        probes += running[start]
        misses += missing[start]
        if misses == probes and 2 * probes > len(logs):
            seconds.update(range(math.floor(start), math.ceil(end)))
    return seconds


def stalls_by_stream(report: Any, stalls: Stalls, moved: Collection[str] = ()) -> dict[str, set[int]]:
    return {
        stream["name"]: seconds
        for stream in report["by_stream"]
        if 0 < len(stream.get("generators", [])) < MOST_GENERATORS and stream["name"] not in moved
        for cell, seconds in stalls.items()
        if cell.issuperset(stream["generators"])
    }


def judge(report: Any, faults: list[Span], stalls: dict[str, set[int]] | None = None) -> Verdict:
    """`faults` are left out for all streams, and `stalls` by name. Both count from the start of the run."""
    shares, excused = [], []
    seconds: Counter[int] = Counter()
    for stream in report["by_stream"]:
        if not stream["rate"]:
            continue
        own = stalls.get(stream["name"], set()) if stalls else set()
        excuses = united([*faults, *((second, second + 1) for second in own)])
        excused_s = sum(max(0, min(end, report["seconds"]) - max(start, 0)) for start, end in excuses)
        excused.append(excused_s)
        left = [s for s in stream["late"] if not any(a <= s[0] and s[1] <= b for a, b in excuses)]
        late = sum(rounds for _, _, rounds in left)
        excused_late = sum(rounds for _, _, rounds in stream["late"]) - late
        judged = stream["delivered"] - max(excused_late, stream["rate"] * excused_s)
        shares.append(late / max(judged, late, 1))
        seconds.update({math.floor(start) for start, _, _ in left})
    over = sum(share > LATE_SHARE for share in shares)
    checks = {
        "wrong or missing corrections": report["wrong"] or report["missing"] or report["failures"],
        "refusals": report["refused"],
        "growing backlog": not is_flat(report),
        "lag": over,
    }
    shortfalls = [name for name, failed in checks.items() if failed]
    return Verdict(shortfalls, excused, over, max(shares, default=0), seconds)


def show(title: str, verdict: Verdict) -> None:
    print(f"{title}: {'fails by ' + ', '.join(verdict.shortfalls) if verdict.shortfalls else 'holds'}")
    excused = verdict.excused_s or [0]
    left_out = " to ".join(f"{seconds:.1f}" for seconds in sorted({min(excused), max(excused)}))
    print(f"  {left_out} s left out for a stream; {verdict.streams_over} streams have a p99 over 50 ms")
    print(f"  the worst stream has {verdict.worst_late_share:.2%} of its rounds late")
    worst = sorted(verdict.late_streams_by_second.most_common(12))
    print("  most late streams:", ", ".join(f"{count} at {second} s" for second, count in worst) or "none")


def probe_log(text: str) -> tuple[int, list[Any]]:
    node, path = text.split("=", 1)
    return int(node), [json.loads(line) for line in Path(path).read_text().splitlines()]


def stalls_of(cells: list[list[tuple[int, list[Any]]]], report: Any) -> Stalls:
    stalls: Stalls = {}
    for cell in cells:
        logs: dict[int, list[Any]] = {}
        for node, log in cell:
            logs.setdefault(node, []).extend(log)
        seconds = seconds_without_majority(list(logs.values()), report["started_unix_s"])
        stalls[frozenset(logs)] = {second for second in seconds if 0 <= second < report["seconds"]}
    return stalls


def main(words: list[str]) -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("report", type=Path)
    times: Any = {"type": float, "nargs": "+", "action": "extend", "default": [], "metavar": "UNIX_TIME"}
    parser.add_argument("--died", **times, help="when a machine died or fell silent")
    parser.add_argument("--slowed", **times, help="when a machine slowed down")
    logs: Any = {"type": probe_log, "nargs": "+", "action": "append", "metavar": "NODE=LOG"}
    parser.add_argument("--probes", **logs, help="all the logs of one cell's probes; give it for each cell")
    parser.add_argument("--moved", nargs="+", default=[], metavar="STREAM", help="whose replicas changed")
    arguments = parser.parse_args(words)

    report = json.loads(arguments.report.read_text())
    started = report["started_unix_s"]
    excuses = [(time - started, time - started + DEATH_S) for time in arguments.died]
    excuses += [(time - started, time - started + SLOWING_S) for time in arguments.slowed]
    verdict = judge(report, excuses)
    show("Outside the faults", verdict)
    if arguments.probes:
        stalls = stalls_of(arguments.probes, report)
        by_stream = stalls_by_stream(report, stalls, set(arguments.moved))
        verdict = judge(report, excuses, by_stream)
        show("Outside each stream's seconds without a majority too", verdict)
        for cell, seconds in stalls.items():
            print(f"  nodes {sorted(cell)} had no majority in {len(seconds)} s: {sorted(seconds)}")
        print(f"  the probes speak for {len(by_stream)} of {len(report['by_stream'])} streams")
    return 1 if verdict.shortfalls else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
