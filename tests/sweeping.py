"""Writes workloads, runs sweeps and reads what they leave."""

import json
import subprocess
from collections import Counter
from pathlib import Path
from typing import Any

import sinter

from harness import PROGRAM, Cluster, seamgrid

SMALL = {"distance": 3, "p_bulk": 0.003, "p_seam": 0.05, "rounds_per_shot": 10}


def _toml(value: object) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {_toml(item)}" for key, item in value.items()) + "}"
    return json.dumps(value)


def bins(row: sinter.TaskStats) -> Counter[str]:
    """Its `custom_counts` without the labels of its runs, and its file's length."""
    return Counter(
        {key: n for key, n in row.custom_counts.items() if not key.startswith(("run:", "length:"))}
    )


class Sweep:
    """A workload in `directory`, with its results beside it."""

    def __init__(self, directory: Path, *streams: dict[str, object], **top: object) -> None:
        directory.mkdir(exist_ok=True)
        self.workload = directory / "workload.toml"
        self.out = directory / "out"
        lines = [f"{key} = {_toml(value)}" for key, value in top.items()]
        for stream in streams:
            lines += ["[[streams]]", *(f"{key} = {_toml(value)}" for key, value in stream.items())]
        self.workload.write_text("\n".join(lines))

    def _arguments(self, cluster: Cluster | None, flags: tuple[object, ...]) -> list[str]:
        where = ["--cluster", cluster.file] if cluster else []
        return [str(word) for word in ("sweep", self.workload, "--out", self.out, *where, *flags)]

    def run(self, cluster: Cluster | None, *flags: object) -> Any:
        """Returns the report."""
        self.printed = seamgrid(*self._arguments(cluster, flags)).stdout
        return self.report()

    def start(self, cluster: Cluster | None, *flags: object, **options: Any) -> subprocess.Popen[bytes]:
        """Starts it in a process group of its own, as a shell would."""
        return subprocess.Popen([PROGRAM, *self._arguments(cluster, flags)], process_group=0, **options)

    def report(self) -> Any:
        report = json.loads((self.out / "report.json").read_text())
        assert report["wrong"] == 0
        assert report["delivered"] == report["acknowledged"] <= report["due"]
        return report

    def stats(self) -> list[sinter.TaskStats]:
        file = self.out / "stats.csv"
        return list(sinter.read_stats_from_csv_files(file)) if file.exists() else []

    def shots(self) -> int:
        return sum(stat.shots for stat in self.stats())
