"""Runs a release's own fault runner, clients and checker. Each node that restarts is upgraded to this build.

`scripts/faults upgrade RELEASE` starts it in that release's Python.
"""

import runpy
from collections.abc import Iterable
from pathlib import Path

from faults import machines

RELEASE, BUILD = machines.PROGRAM, Path(__file__).resolve().parent.parent / "build" / "seamgrid"
assert RELEASE != BUILD
start = machines.Machines.start
started: set[int] = set()


def start_or_upgrade(self: machines.Machines, nodes: Iterable[int], cluster_file: Path | None = None) -> None:
    for node in nodes:
        machines.PROGRAM = BUILD if node in started or node >= machines.SIZE else RELEASE
        print(f"  node {node} runs {machines.PROGRAM}", flush=True)
        start(self, [node], cluster_file)
        started.add(node)
    machines.PROGRAM = RELEASE


machines.Machines.start = start_or_upgrade
runpy.run_module("faults", run_name="__main__")
