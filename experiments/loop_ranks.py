"""What keeps the node's and the client's loops from waiting for a core? Modes take turns by Unix time.

    loop_ranks.py run NODE_PID SECONDS     # as root on every machine, during a job; prints the loops' waits
    loop_ranks.py judge REPORT

nicer: units have niceness 10 and a generator's workers 5.   favoured: the loops and the disk have -10.
apart: as nicer, and each loop is pinned to a core.          alone: each loop has a core to itself.
"""

import json
import os
import sys
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path
from statistics import median

SPELL_S = 3
MODES = ("free", "nicer", "apart", "favoured", "alone")
LOOPS = ("loop", "seamgrid-client")


def mode_at(when: float) -> str:
    return MODES[int(when) // SPELL_S % len(MODES)]


def threads(node: int) -> dict[int, str]:
    files = Path(f"/proc/{node}/task").glob("*/children")
    found = {}
    for pid in (node, *(int(pid) for file in files for pid in file.read_text().split())):
        for task in Path(f"/proc/{pid}/task").glob("*"):
            with suppress(OSError):
                found[int(task.name)] = (
                    "loop" if int(task.name) == node else (task / "comm").read_text().strip()
                )
    return found


def apply(mode: str, names: dict[int, str], usual: dict[int, int], cores: list[int]) -> None:
    for thread, name in names.items():
        with suppress(OSError):
            niceness = usual.setdefault(thread, os.getpriority(os.PRIO_PROCESS, thread))
            if mode in ("nicer", "apart") and name in ("seamgrid-unit", "clocked"):
                niceness = min(niceness + 5, 19)
            if mode == "favoured" and name in (*LOOPS, "seamgrid-disk", "seamgrid-socket"):
                niceness = -10
            os.setpriority(os.PRIO_PROCESS, thread, niceness)
            if name in LOOPS and mode in ("apart", "alone"):
                os.sched_setaffinity(thread, [cores[-1 - LOOPS.index(name)]])
            else:
                os.sched_setaffinity(thread, cores[:-2] if mode == "alone" else cores)


def times(names: dict[int, str]) -> Counter[str]:
    used: Counter[str] = Counter()
    for thread, name in names.items():
        with suppress(OSError):
            ran, waited, _ = Path(f"/proc/{thread}/schedstat").read_text().split()
            used.update({f"{name} ran": int(ran), f"{name} waited": int(waited)})
    return used


def run(node: int, seconds: float) -> None:
    end, cores, usual = time.time() + seconds, sorted(os.sched_getaffinity(node)), {}
    spells = defaultdict(list)
    while time.time() < end:
        time.sleep(0.001)
        mode, names = mode_at(time.time()), threads(node)
        apply(mode, names, usual, cores)
        start, before = time.time(), times(names)
        time.sleep(SPELL_S - time.time() % SPELL_S)
        spells[mode].append(
            {key: ns / 1e9 / (time.time() - start) for key, ns in (times(names) - before).items()}
        )
    apply("free", threads(node), usual, cores)
    for mode in MODES:
        print(f"{mode:9}", end="")
        for name in (*LOOPS, "seamgrid-disk", "clocked", "seamgrid-unit"):
            both = (
                median(spell.get(f"{name} {what}", 0) for spell in spells[mode]) for what in ("ran", "waited")
            )
            print(name.removeprefix("seamgrid-"), "{:.2f}+{:.2f}".format(*both), end="  ")
        print()


def judge(report: dict) -> None:
    line, start = report["timeline"], report["started_unix_s"]
    for mode in MODES:
        steps = [
            step
            for step, at in enumerate(line["seconds"])
            if at > 3 and mode_at(start + at) == mode_at(start + at - 0.7) == mode
        ]
        lags = {
            key: round(median(line[f"lag_{key}_ms"][step] for step in steps), 1)
            for key in ("p50", "p99", "max")
        }
        print(f"{mode:9}{len(steps)} steps", lags)


if sys.argv[1] == "run":
    run(int(sys.argv[2]), float(sys.argv[3]))
else:
    judge(json.loads(Path(sys.argv[2]).read_text()))
