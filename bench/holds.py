"""Says whether a sweep or job held under faults, from its report.json. The status is 0 if it did.

A run holds if nothing is wrong, missing or refused, the backlog is flat, and at most 1% of each clocked
stream's rounds had a lag over 50 ms. Corrections are left out if they arrived within 1 s after a machine died
or fell silent, or 3 s after one slowed down. A return excuses nothing. With the logs of bench/probe.py, the
seconds in which no machine could reach a majority are left out too, and both verdicts are printed.

A spell of late rounds is left out only if all of it is excused, so the verdict errs on the strict side.
"""

import argparse
import json
import math
import sys
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any

#: The backlog is flat if it grows by less than this share of the rounds that fall due.
FLAT = 0.005
LATE_SHARE = 0.01
DEATH_S = 1.0
SLOWING_S = 3.0

Span = tuple[float, float]


@dataclass
class Verdict:
    shortfalls: list[str]
    excused_s: float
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
    """The run's seconds in which a probe missed its majority, and none that ran throughout always had one."""
    missed: set[int] = set()
    clean: set[int] = set()
    for log in logs:
        own = {
            second
            for line in log
            for start, end in line["misses"]
            for second in range(math.floor(start - started), math.floor(end - started) + 1)
        }
        missed |= own
        for start, end in united([(line["from"], line["until"]) for line in log]):
            clean |= set(range(math.ceil(start - started), math.floor(end - started))) - own
    return missed - clean


def judge(report: Any, excuses: list[Span]) -> Verdict:
    """`excuses` are in seconds from the start of the run."""
    excuses = united(excuses)
    excused_s = sum(max(0, min(end, report["seconds"]) - max(start, 0)) for start, end in excuses)
    shares = []
    seconds: Counter[int] = Counter()
    for stream in report["by_stream"]:
        if not stream["rate"]:
            continue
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
    return Verdict(shortfalls, excused_s, over, max(shares, default=0), seconds)


def show(title: str, verdict: Verdict) -> None:
    print(f"{title}: {'fails by ' + ', '.join(verdict.shortfalls) if verdict.shortfalls else 'holds'}")
    print(f"  {verdict.excused_s:.1f} s left out; {verdict.streams_over} streams have a p99 over 50 ms")
    print(f"  the worst stream has {verdict.worst_late_share:.2%} of its rounds late")
    worst = sorted(verdict.late_streams_by_second.most_common(12))
    print("  most late streams:", ", ".join(f"{count} at {second} s" for second, count in worst) or "none")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("report", type=Path)
    times: Any = {"type": float, "nargs": "+", "action": "extend", "default": [], "metavar": "UNIX_TIME"}
    parser.add_argument("--died", **times, help="when a machine died or fell silent")
    parser.add_argument("--slowed", **times, help="when a machine slowed down")
    parser.add_argument("--probes", type=Path, nargs="+", default=[], help="one cell's logs of probe.py")
    arguments = parser.parse_args()

    report = json.loads(arguments.report.read_text())
    started = report["started_unix_s"]
    excuses = [(time - started, time - started + DEATH_S) for time in arguments.died]
    excuses += [(time - started, time - started + SLOWING_S) for time in arguments.slowed]
    verdict = judge(report, excuses)
    show("Outside the faults", verdict)
    if arguments.probes:
        logs = [[json.loads(line) for line in path.read_text().splitlines()] for path in arguments.probes]
        stalls = [s for s in seconds_without_majority(logs, started) if 0 <= s < report["seconds"]]
        verdict = judge(report, excuses + [(second, second + 1) for second in stalls])
        show(f"Outside {len(stalls)} s without a majority too", verdict)
    return 1 if verdict.shortfalls else 0


if __name__ == "__main__":
    sys.exit(main())
