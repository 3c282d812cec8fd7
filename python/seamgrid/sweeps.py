"""Sweeps and jobs, on sinter's tasks or a workload."""

import json
import os
import tempfile
import warnings
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import reduce
from operator import add
from pathlib import Path
from typing import Any, TypeVar

import sinter

from seamgrid._fits import Interval
from seamgrid._program import run_program
from seamgrid._sources import read_source
from seamgrid._tasks import Work, write_workload

__all__ = ["Estimate", "Job", "collect", "estimate"]

Result = TypeVar("Result")
# By file, as `Workload.metadata`.
_TaskMetadata = dict[str, Any]


@dataclass(frozen=True)
class Estimate:
    """A rate that splitting gave. Each has `value`, and `low` and `high` for 95%."""

    strong_id: str
    decoder: str
    json_metadata: Any
    per_shot: Interval | None  # None while there are too few runs.
    per_round: Interval | None  # None too unless the metadata has `rounds`.


def _of_tasks(results: Iterable[tuple[Result, Any]], tasks: _TaskMetadata) -> list[tuple[Result, Any]]:
    """Gives results their tasks' order and metadata. A directory may also have those of other tasks."""
    if not tasks:
        return list(results)
    places = {file: place for place, file in enumerate(tasks)}
    files = [(result, str(given.get("file"))) for result, given in results if isinstance(given, dict)]
    ours = sorted((pair for pair in files if pair[1] in places), key=lambda pair: places[pair[1]])
    return [(result, tasks[file]) for result, file in ours]


def _stats(out: Path, tasks: _TaskMetadata) -> list[sinter.TaskStats]:
    rows = sorted((reduce(add, rows) for rows in read_source(out).rows.values()), key=lambda row: row.decoder)
    return [
        sinter.TaskStats(
            row.strong_id,
            row.decoder,
            metadata,
            row.shots,
            row.errors,
            row.discards,
            row.seconds,
            row.custom_counts,
        )
        for row, metadata in _of_tasks(((row, row.json_metadata) for row in rows), tasks)
    ]


def _estimates(out: Path, tasks: _TaskMetadata) -> list[Estimate]:
    points = sorted(read_source(out).estimates.values(), key=lambda point: point.decoder)
    estimates = []
    for point, metadata in _of_tasks(((point, point.metadata) for point in points), tasks):
        rates = (point.estimate("shot"), point.estimate("round"))
        per_shot, per_round = (Interval(rate.value, rate.low, rate.high) if rate else None for rate in rates)
        estimates.append(Estimate(point.strong_id, point.decoder, metadata, per_shot, per_round))
    return estimates


def _sweep(
    read: Callable[[Path, _TaskMetadata], Result],
    tasks: Work,
    keys: dict[str, Any],
    out: str | os.PathLike[str] | None,
    **options: Any,
) -> Result:
    with tempfile.TemporaryDirectory(prefix="seamgrid-") as folder:
        workload = write_workload(tasks, Path(folder), **keys)
        results = Path(folder, "results") if out is None else Path(out).absolute()
        run_program("sweep", workload.file, out=results, plots=out is not None, **options)
        if json.loads((results / "report.json").read_bytes())["interrupted"]:
            warnings.warn("the sweep was interrupted, so these are its results so far", stacklevel=3)
        return read(results, workload.metadata)


def collect(
    tasks: Work,
    *,
    max_shots: int | None = None,
    max_errors: int | None = None,
    max_relative_error: float | None = None,
    decoders: Iterable[str] | None = None,
    seconds: float | None = None,
    seed: int | None = None,
    out: str | os.PathLike[str] | None = None,
    print_progress: bool = False,
) -> list[sinter.TaskStats]:
    """Counts shots on all cores of this machine. Ctrl-C ends it early, with the counts so far.

    Args:
        tasks: `sinter.Task`s, or the path of a workload. A task's own error model, postselection, decoder,
            `max_shots` and `max_errors` hold.
        max_relative_error: Stops a task once one standard error is this share of its rate.
        decoders: Rules, such as "plain" or "seamgrid-plain-2", for the tasks that name no decoder.
        seconds: Stops all tasks after this long.
        out: Keeps the results in this directory, with their plots. Those that are there are extended.
    """
    keys = {
        "max_shots": max_shots,
        "max_errors": max_errors,
        "max_relative_error": max_relative_error,
        "decoders": decoders,
    }
    return _sweep(_stats, tasks, keys, out, seconds=seconds, seed=seed, print_progress=print_progress)


def estimate(
    tasks: Work,
    *,
    max_relative_error: float | None = None,
    decoders: Iterable[str] | None = None,
    seconds: float | None = None,
    seed: int | None = None,
    out: str | os.PathLike[str] | None = None,
    print_progress: bool = False,
) -> list[Estimate]:
    """As `collect`, but by splitting (docs/splitting.md), for rates that are too low to count."""
    estimator = None if isinstance(tasks, str | os.PathLike) else "splitting"
    keys = {"estimator": estimator, "max_relative_error": max_relative_error, "decoders": decoders}
    return _sweep(_estimates, tasks, keys, out, seconds=seconds, seed=seed, print_progress=print_progress)


class Job:
    """A sweep on a cluster's own machines, from `Cluster.submit` or `Cluster.job`."""

    def __init__(self, cluster_file: Path, id: str, tasks: _TaskMetadata | None = None) -> None:
        self.id = id
        self._cluster_file = cluster_file
        self._tasks = tasks or {}

    def __repr__(self) -> str:
        return f"<seamgrid.Job {self.id}>"

    @staticmethod
    def _submit(
        cluster_file: Path, tasks: Work, seconds: float | None, seed: int | None, **keys: Any
    ) -> "Job":
        with tempfile.TemporaryDirectory(prefix="seamgrid-") as folder:
            workload = write_workload(tasks, Path(folder), **keys)
            printed = run_program("submit", workload.file, cluster=cluster_file, seconds=seconds, seed=seed)
        return Job(cluster_file, printed.split()[-1], workload.metadata)

    def _run(self, verb: str, **options: Any) -> str:
        return run_program("job", verb, self.id, cluster=self._cluster_file, **options)

    def _read(self, read: Callable[[Path, _TaskMetadata], Result]) -> Result:
        with tempfile.TemporaryDirectory(prefix="seamgrid-") as folder:
            self._run("fetch", out=folder, plots=False)
            return read(Path(folder), self._tasks)

    def state(self) -> str:
        """One of "queued", "running", "done", "cancelled" and "failed"."""
        return str(json.loads(self._run("show", json=True))["state"])

    def wait(self, *, print_progress: bool = False) -> "Job":
        """Waits through any outage. Raises `Error` if it fails or is cancelled. Ctrl-C leaves it running."""
        self._run("wait", print_progress=print_progress)
        return self

    def stats(self) -> list[sinter.TaskStats]:
        """The counts so far."""
        return self._read(_stats)

    def estimates(self) -> list[Estimate]:
        """What splitting has given so far."""
        return self._read(_estimates)

    def fetch(self, out: str | os.PathLike[str]) -> None:
        """Writes what a sweep writes."""
        self._run("fetch", out=Path(out))

    def cancel(self) -> None:
        """Stops it, and keeps what it has counted."""
        self._run("cancel")

    def delete(self) -> None:
        """Discards a job that has ended, and its results."""
        self._run("delete")
