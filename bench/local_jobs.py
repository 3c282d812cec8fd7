"""A local cluster for the benchmarks that run jobs."""

import argparse
import json
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent


def add_flags(parser: argparse.ArgumentParser, scale: float) -> None:
    parser.add_argument("--program", type=Path, default=ROOT / "build" / "seamgrid")
    parser.add_argument("--workload", type=Path, default=ROOT / "bench" / "workloads" / "night.toml")
    parser.add_argument("--scale", type=float, default=scale, help="of the clocks")
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--units", type=int, default=1)
    parser.add_argument("--replicas", type=int)
    parser.add_argument("--racks", type=int)
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--dir", type=Path, help="keeps the cluster's directory there, with its logs")


class LocalJobs:
    def __init__(self, options: argparse.Namespace, scratch: Path) -> None:
        self.options = options
        self.scratch = scratch
        self.directory: Path = options.dir or scratch / "cluster"

    def run(self, *words: object, check: bool = True) -> str:
        where = (
            ["--dir", self.directory]
            if words[0] in ("up", "down")
            else ["--cluster", self.directory / "cluster.toml"]
        )
        command = [str(word) for word in (self.options.program, *words, *where)]
        result = subprocess.run(command, check=False, capture_output=True, text=True, timeout=600)
        if check and result.returncode != 0:
            raise SystemExit(f"{' '.join(command)}: {result.stderr}")
        return result.stdout

    def start_nodes(self, *flags: object) -> None:
        self.run("up", "--units", self.options.units, *flags)

    def status(self) -> Any:
        return json.loads(self.run("status", "--json", check=False))

    def submit(self, *flags: object) -> str:
        return self.run("submit", self.options.workload, "--scale", self.options.scale, *flags).split()[-1]

    def summary(self, job: str) -> Any:
        return next(listed for listed in json.loads(self.run("job", "list", "--json")) if listed["id"] == job)

    def await_start(self, job: str) -> float:
        """Returns when its clocks started, in Unix time."""
        deadline = time.time() + 300
        while not (seconds := self.summary(job)["seconds"]):
            if time.time() > deadline:
                raise SystemExit(f"job {job} hasn't started")
            time.sleep(0.5)
        return float(time.time() - seconds)

    def report(self, job: str) -> Any:
        self.run("job", "fetch", job, "--out", self.scratch / job)
        return json.loads((self.scratch / job / "report.json").read_text())


@contextmanager
def local_jobs(options: argparse.Namespace) -> Iterator[LocalJobs]:
    with tempfile.TemporaryDirectory() as scratch:
        Path(scratch).chmod(0o711)  # Nodes that root starts run as another user.
        cluster = LocalJobs(options, Path(scratch))
        flags = [
            f"--{name}={value}" for name in ("nodes", "replicas", "racks") if (value := vars(options)[name])
        ]
        try:
            cluster.start_nodes(*flags, *["--tls"] * options.tls)
            yield cluster
        finally:
            cluster.run("down", check=False)
