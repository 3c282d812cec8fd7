"""Sweeps and jobs, on sinter's tasks or a workload."""

import hashlib
import json
import os
import shutil
import tempfile
import warnings
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, replace
from functools import reduce
from operator import add
from pathlib import Path
from typing import Any, TypeVar

import sinter
import stim

from seamgrid._core import Error
from seamgrid._fits import Interval
from seamgrid._program import run_program
from seamgrid._sources import read_source
from seamgrid._tasks import Work, Workload, rule_of, write_workload
from seamgrid._versus import rows_of_rivals, with_others
from seamgrid.sinter import SinterDecoder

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


def _rows(out: Path) -> list[sinter.TaskStats]:
    return sorted((reduce(add, rows) for rows in read_source(out).rows.values()), key=lambda row: row.decoder)


def _stats(rows: list[sinter.TaskStats], tasks: _TaskMetadata) -> list[sinter.TaskStats]:
    stats = []
    for row, metadata in _of_tasks(((row, row.json_metadata) for row in rows), tasks):
        own = replace(row, json_metadata=metadata)
        stats += [own, *rows_of_rivals(own)]
    return stats


def _estimates(out: Path, tasks: _TaskMetadata) -> list[Estimate]:
    points = sorted(read_source(out).estimates.values(), key=lambda point: point.decoder)
    estimates = []
    for point, metadata in _of_tasks(((point, point.metadata) for point in points), tasks):
        rates = (point.estimate("shot"), point.estimate("round"))
        per_shot, per_round = (Interval(rate.value, rate.low, rate.high) if rate else None for rate in rates)
        estimates.append(Estimate(point.strong_id, point.decoder, metadata, per_shot, per_round))
    return estimates


@contextmanager
def _written(tasks: Work, **keys: Any) -> Iterator[tuple[Workload, Path]]:
    """Their workload, and a place for results that nobody keeps."""
    with tempfile.TemporaryDirectory(prefix="seamgrid-") as folder:
        yield write_workload(tasks, Path(folder), **keys), Path(folder, "results")


def _kept_in(out: Path, workload: Workload) -> Workload:
    """Copies tasks' files to their results, where `seamgrid explain` will need them."""
    if not workload.metadata:
        return workload
    digest = hashlib.sha256()
    for file in sorted(workload.file.parent.iterdir()):
        digest.update(file.read_bytes())
    folder = out.absolute() / "tasks" / digest.hexdigest()[:16]
    if not folder.exists():
        try:
            shutil.copytree(workload.file.parent, folder.with_suffix(".new"), dirs_exist_ok=True).rename(
                folder
            )
        except OSError as error:
            raise Error(f"can't keep the tasks in {out}: {error}") from None
    return replace(workload, file=folder / workload.file.name)


def _sweep(workload: Workload, out: Path, **options: Any) -> Any:
    """Returns the report."""
    workload.run("sweep", out=out, **options)
    report = json.loads((out / "report.json").read_bytes())
    if report["interrupted"]:
        warnings.warn("the sweep was interrupted, so these are its results so far", stacklevel=3)
    return report


def _other_decoders(names: list[str], custom: Mapping[str, sinter.Decoder]) -> dict[str, sinter.Decoder]:
    known = {**sinter.BUILT_IN_DECODERS, **custom}
    others = [name for name in names if rule_of(name) is None]
    if unknown := set(others) - set(known):
        raise Error(f"the decoder {min(unknown)!r} is no rule, none of sinter's, and not in custom_decoders")
    if others and others == names:
        raise Error("other decoders get the shots of one of Seamgrid's rules; add one, such as 'correlated'")
    # One that isn't installed should say so before the sweep, and not after it.
    for name in others:
        known[name].compile_decoder_for_dem(dem=stim.DetectorErrorModel("error(0.1) D0 L0"))
    return {name: known[name] for name in others}


def _with_others(
    row: sinter.TaskStats, workload: Workload, seed: int, others: Mapping[str, sinter.Decoder]
) -> sinter.TaskStats:
    if not others or row.json_metadata["file"] not in workload.open_tasks:
        return row
    task, entry = workload.open_tasks[row.json_metadata["file"]]
    alone = workload.file.with_name("alone.toml")
    alone.write_text(entry, encoding="utf-8")
    return with_others(
        row, task, alone, seed, {row.decoder: SinterDecoder(rule=rule_of(row.decoder)), **others}
    )


def collect(
    tasks: Work,
    *,
    max_shots: int | None = None,
    max_errors: int | None = None,
    max_relative_error: float | None = None,
    decoders: Iterable[str] | None = None,
    custom_decoders: Mapping[str, sinter.Decoder] | None = None,
    seconds: float | None = None,
    seed: int | None = None,
    out: str | os.PathLike[str] | None = None,
    save_failures: int | None = None,
    print_progress: bool = False,
) -> list[sinter.TaskStats]:
    """Counts shots on all cores of this machine. Ctrl-C ends it early, with the counts so far.

    Args:
        tasks: `sinter.Task`s, or the path of a workload. A task's own error model, postselection, decoder,
            `max_shots` and `max_errors` hold.
        max_relative_error: Stops a task once one standard error is this share of its rate.
        decoders: Rules, such as "plain" or "seamgrid-plain-2", and sinter's or custom ones, for the tasks
            that name no decoder. All get the same shots, and the first rule's errors decide when to stop.
        seconds: Stops all tasks after this long.
        out: Keeps the results in this directory, with their plots. Those that are there are extended.
        save_failures: Keeps up to so many failed shots of each task in `out`.
    """
    names = [decoders] if isinstance(decoders, str) else list(decoders or ())
    others = _other_decoders(names, custom_decoders or {})
    if save_failures and out is None:
        raise Error("save_failures needs `out`, a directory for the shots")
    if others and out is not None:
        raise Error(f"`out` can't keep the counts of {min(others)}; leave one of the two out")
    keys = {"max_shots": max_shots, "max_errors": max_errors, "max_relative_error": max_relative_error}
    with _written(
        tasks, decoders=[name for name in names if name not in others], seconds=seconds, **keys
    ) as (
        workload,
        spare,
    ):
        if others and any(
            task.postselected_observables_mask is not None for task, _ in workload.open_tasks.values()
        ):
            raise Error(
                "decoders can't be compared with postselected observables: each would discard other shots"
            )
        results = spare if out is None else Path(out)
        report = _sweep(
            workload if out is None else _kept_in(results, workload),
            results,
            save_failures=save_failures,
            plots=out is not None,
            seconds=seconds,
            seed=seed,
            print_progress=print_progress,
        )
        rows = _rows(results)
        try:
            for i, row in enumerate(rows):
                rows[i] = _with_others(row, workload, report["seed"], others)
        except KeyboardInterrupt:
            warnings.warn(
                "the other decoders were interrupted, so some tasks lack their counts", stacklevel=2
            )
        return _stats(rows, workload.metadata)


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
    with _written(tasks, seconds=seconds, **keys) as (workload, spare):
        results = spare if out is None else Path(out)
        _sweep(
            workload if out is None else _kept_in(results, workload),
            results,
            plots=out is not None,
            seconds=seconds,
            seed=seed,
            print_progress=print_progress,
        )
        return _estimates(results, workload.metadata)


class Job:
    """A sweep on a cluster's own machines, from `Cluster.submit` or `Cluster.job`."""

    def __init__(self, cluster_file: Path, id: str, tasks: _TaskMetadata | None = None) -> None:
        self.id = id
        self._cluster_file = cluster_file
        self._tasks = tasks or {}

    def __repr__(self) -> str:
        return f"<seamgrid.Job {self.id}>"

    @staticmethod
    def _submit(cluster_file: Path, tasks: Work, flags: dict[str, Any], **keys: Any) -> "Job":
        with _written(tasks, seconds=flags["seconds"], **keys) as (workload, _):
            printed = workload.run("submit", cluster=cluster_file, **flags)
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
        return self._read(lambda out, tasks: _stats(_rows(out), tasks))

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
