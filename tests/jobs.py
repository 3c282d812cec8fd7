"""Submits jobs, and follows them."""

import json
import os
import re
from pathlib import Path
from typing import Any

from harness import Cluster, children, wait_until
from sweeping import Sweep


class Job:
    """A sweep that has been submitted. Its results are fetched to the sweep's `out`."""

    def __init__(self, cluster: Cluster, sweep: Sweep, *flags: object) -> None:
        self.cluster = cluster
        self.sweep = sweep
        self.id = cluster.run("submit", sweep.workload, *flags).stdout.split()[-1]

    def show(self) -> Any:
        return json.loads(self.cluster.run("job", "show", self.id, "--json").stdout)

    def shots(self) -> list[int]:
        """By point, or nothing while too few nodes answer."""
        shown = self.cluster.run("job", "show", self.id, "--json", check=False)
        return [point["shots"] for point in json.loads(shown.stdout)["points"]] if shown.stdout else []

    def wait_for_shots(self) -> list[int]:
        """Until every point has some."""
        shots: list[int] = []

        def all_have_some() -> bool:
            shots[:] = self.shots()
            return min(shots, default=0) > 0

        wait_until(all_have_some)
        return shots

    def fetch(self) -> Any:
        """Returns the report."""
        self.cluster.run("job", "fetch", self.id, "--out", self.sweep.out)
        return self.sweep.report()

    def finish(self) -> Any:
        self.cluster.run("job", "wait", self.id)
        return self.fetch()


def counts(report: Any) -> dict[str, tuple[int, int]]:
    return {point["strong_id"]: (point["shots"], point["errors"]) for point in report["points"]}


def generators_of(node_pid: int) -> list[int]:
    def is_generator(pid: int) -> bool:
        try:
            return Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")[1:2] == [b"generator"]
        except OSError:
            return False

    return [pid for pid in children(node_pid) if is_generator(pid)]


def cpu_seconds(pid: int) -> float:
    ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


def peak_mib(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0]) >> 10


def leads(cluster: Cluster, node: int) -> bool:
    log = cluster.directory / f"node{node}" / "jobs" / "generator.log"
    return log.exists() and re.findall(r"\] (no longer )?leading", log.read_text())[-1:] == [""]
