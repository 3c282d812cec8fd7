"""Sweeps and jobs, on sinter's tasks or a workload."""

import hashlib
import json
import os
import re
import tempfile
import tomllib
import warnings
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, replace
from functools import reduce
from itertools import chain, takewhile
from operator import add
from pathlib import Path
from typing import Any, TypeVar

import sinter

from seamgrid._core import DEFAULT_RULE, RULE_VERSION, Error
from seamgrid._history import stating
from seamgrid._kept_tasks import WORKLOAD
from seamgrid._points import EARLIER_SPLITTING, Interval, with_metadata
from seamgrid._program import run_program
from seamgrid._rival_rows import rivals_of, row_of_rival
from seamgrid._sources import read_source
from seamgrid._tasks import (
    Entry,
    Work,
    Workload,
    listed,
    names_in,
    note_tasks,
    noted_tasks,
    rule_of,
    write_workload,
)
from seamgrid._versus import other_decoders, try_others, with_others

__all__ = ["Estimate", "Job", "collect", "estimate"]

Result = TypeVar("Result", sinter.TaskStats, "Estimate")


@dataclass(frozen=True)
class Estimate:
    """A rate that splitting gave. Each has `value`, and `low` and `high` for 95%."""

    strong_id: str
    decoder: str
    json_metadata: Any
    per_shot: Interval | None  # None while there are too few runs.
    per_round: Interval | None  # None too unless the metadata has confirmed or trusted `rounds`.


def _runs_in(out: Path) -> list[dict[str, Any]]:
    return list(json.loads((out / "run.json").read_bytes())["runs"])


def _noted_in(out: Path, run: Mapping[str, Any]) -> tuple[list[Entry], list[str]]:
    """A job's run's entries and decoders. Empty unless it was given as tasks."""
    is_of_tasks = Path(run["source"]).name == WORKLOAD
    return noted_tasks((out / run["workload"]).read_text("utf-8") if is_of_tasks else "")


def _ids_in(out: Path, run: int) -> list[str]:
    (record,) = (each for each in _runs_in(out) if each["run"] == run)
    return [each["strong_id"] for each in record.get("entries", ())]  # 0.3.0 wrote none.


def _points_of(entries: list[Entry], out: Path, run: int) -> list[sinter.TaskStats]:
    """Each entry's point, without counts. Only its id tells it from a directory's other points."""
    places = [place for place, entry in enumerate(entries) if entry.is_run]
    ids = dict(zip(places, _ids_in(out, run), strict=True))
    points = json.loads((out / "tallies.json").read_bytes())["points"]
    rows = [_without_shots(entry) for entry in entries]
    for place, strong_id in ids.items():
        rows[place] = rows[place].with_edits(
            strong_id=strong_id, decoder=points.get(strong_id, {}).get("decoder")
        )
    return rows


def _without_shots(entry: Entry) -> sinter.TaskStats:
    strong_id = hashlib.sha256(entry.table.encode()).hexdigest()
    return sinter.TaskStats(strong_id, f"seamgrid-{entry.keys['rule']}-{RULE_VERSION}", entry.metadata)


def _rows(entries: list[Entry], out: Path, run: int) -> list[sinter.TaskStats]:
    """One for each entry. A user's own workload has none, and gets all of the directory's."""
    source = read_source(out)
    rows = {strong_id: reduce(add, alike) for strong_id, alike in source.rows.items()}
    for strong_id, row in rows.items():
        if isinstance(row.json_metadata, dict) and "noise_id" in row.json_metadata:
            rows[strong_id] = stating(row, source.histories[strong_id])
    if not entries:
        return sorted(rows.values(), key=lambda row: row.decoder)
    return [
        with_metadata(rows.get(point.strong_id, point), point.json_metadata)
        for point in _points_of(entries, out, run)
    ]


def _with_rivals(row: sinter.TaskStats, entry: Entry, names: list[str]) -> Iterator[sinter.TaskStats]:
    """A row for each of `names`, if the entry compares them. The first rule's is `row`."""
    if row.discards and not (entry.experiment.detectors or entry.experiment.observables):
        warnings.warn(
            f"{row.discards} shots of {entry.origin} had no right correction, and are its discards",
            stacklevel=4,
        )
    if entry.decoder is not None or entry.experiment.observables or not names:
        yield row
        return
    # `sinter.decoders()` has later names for each rule, whose rows would count the same shots again.
    for suffix in ("-8", "-6"):
        named = {rule_of(name) for name in names if not name.endswith(suffix)} - {None}
        names = [name for name in names if not (name.endswith(suffix) and rule_of(name) in named)]
    first = [rule_of(name) for name in names].index(entry.keys["rule"])
    labels = {rule_of(label): label for label in rivals_of(row)}
    for place, name in enumerate(names):
        rule = rule_of(name)
        label = labels.get(rule, f"seamgrid-{rule}-{RULE_VERSION}") if rule else name
        result = row if place == first else row_of_rival(row, label)
        if rule and result.shots < row.shots:
            warnings.warn(
                f"{name} has only {result.shots} of the {row.shots} shots of {entry.origin}", stacklevel=4
            )
        yield result


def _stats(rows: list[sinter.TaskStats], entries: list[Entry], names: list[str]) -> list[sinter.TaskStats]:
    stats: list[sinter.TaskStats] = []
    for place, row in enumerate(rows):
        if not entries:
            stats += [row, *(row_of_rival(row, name) for name in rivals_of(row) if name != row.decoder)]
        elif not entries[place].is_estimated:
            stats += _with_rivals(row, entries[place], names)
    return stats


def _estimates(entries: list[Entry], out: Path, run: int) -> list[Estimate]:
    found = {}
    for strong_id, point in read_source(out).estimates.items():
        rates = (point.estimate("shot"), point.estimate("round"))
        found[strong_id] = Estimate(strong_id, point.decoder, point.metadata, *rates)
    if not entries:
        return sorted(found.values(), key=lambda estimate: estimate.decoder)
    estimates = []
    for entry, row in zip(entries, _points_of(entries, out, run), strict=True):
        if entry.is_estimated:
            none_yet = Estimate(row.strong_id, row.decoder, None, None, None)
            estimates.append(replace(found.get(row.strong_id, none_yet), json_metadata=entry.metadata))
    return estimates


@contextmanager
def _written(tasks: Work, **keys: Any) -> Iterator[tuple[Workload, Path]]:
    """Their workload, and a place for results that nobody keeps."""
    with tempfile.TemporaryDirectory(prefix="seamgrid-") as folder:
        yield write_workload(tasks, Path(folder), **keys), Path(folder, "results")


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def _files_of(workload: Workload) -> dict[str, bytes]:
    files = sorted(workload.file.parent.iterdir()) if workload.entries else []
    return {file.name: file.read_bytes() for file in files}


def _keep(files: Mapping[str, bytes], out: Path, name: str) -> Path:
    """Copies tasks' files to their results, where `seamgrid explain` will need them."""
    folder = out.absolute() / "tasks" / name
    try:
        folder.mkdir(parents=True, exist_ok=True)
        for file, content in files.items():
            kept = folder / file
            if not kept.exists() or kept.read_bytes() != content:  # A crash may have cut it.
                kept.write_bytes(content)
        for path in (*folder.iterdir(), folder, folder.parent, out):
            _sync(path)
    except OSError as error:
        raise Error(f"can't keep the tasks in {out}: {error}") from None
    return folder


def _kept_in(out: Path, workload: Workload) -> Workload:
    if not (files := _files_of(workload)):
        return workload
    folder = _keep(files, out, hashlib.sha256(b"".join(files.values())).hexdigest()[:16])
    return replace(workload, file=folder / workload.file.name)


def _why_failed(report: Any, strong_id: str) -> str:
    prefix = f"the point {strong_id:.16}: "
    return next((each.removeprefix(prefix) for each in report["failures"] if each.startswith(prefix)), "")


def _warns_instead(entries: list[Entry], out: Path, report: Any) -> bool:
    """Warns of a failed run's failed points, if nothing else went wrong and other points ended well."""
    points = _points_of(entries, out, report["run"]) if entries else []
    origins = {point.strong_id: entry.origin for point, entry in zip(points, entries, strict=True)}
    reasons = {key: _why_failed(report, key) for key in _ids_in(out, report["run"])}
    failed = {key: reason for key, reason in reasons.items() if reason}
    if report["wrong"] or report["missing"] or not 0 < len(report["failures"]) == len(failed) < len(reasons):
        return False
    for key, reason in failed.items():
        warnings.warn(f"{origins.get(key, key[:16])} could not go on: {reason}", stacklevel=4)
    return True


def _in_order_of(workload: str, results: list[Result]) -> list[Result]:
    """0.3.0 left no note of a job's tasks, but wrote them in order."""
    places: dict[tuple[str, str | None], int] = {}
    for table in tomllib.loads(workload)["streams"]:
        rules = [table.get("rule", DEFAULT_RULE), table.get("compare_with", [])]
        for rule in chain.from_iterable(map(names_in, rules)):
            places.setdefault((str(table.get("circuit")), rule), len(places))

    def place(each: Result) -> int:
        rule = rule_of(each.decoder.removesuffix(EARLIER_SPLITTING))
        return places.get((each.json_metadata.get("file"), rule), len(places))

    return sorted(results, key=place)


def _sweep(workload: Workload, out: Path, *, is_kept: bool, **options: Any) -> Any:
    """Returns the report. Points that fail only warn, unless all do."""
    interrupts: list[None] = []
    options |= {"plots": is_kept, "parent": None if is_kept else os.getpid()}
    failure = None
    try:
        workload.run("sweep", out=out, on_interrupt=lambda: interrupts.append(None), **options)
    except Error as error:
        if "The results are in " not in str(error):
            raise
        failure = error
    report = json.loads((out / "report.json").read_bytes())
    if failure and not _warns_instead(workload.entries, out, report):
        raise failure
    if report["interrupted"] or interrupts:
        warnings.warn("the sweep was interrupted, so these are its results so far", stacklevel=3)
    return report


def collect(
    tasks: Work,
    *,
    max_shots: int | None = None,
    max_errors: int | None = None,
    max_relative_error: float | None = None,
    trust_rounds: bool = False,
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
        trust_rounds: Divide rates by the metadata's `rounds`, even if the circuit doesn't confirm them.
        decoders: Rules, such as "plain" or "seamgrid-plain-2", and sinter's or custom ones, for the tasks
            that name no decoder. All get the same shots, and the first rule's errors decide when to stop.
        seconds: Stops all tasks after this long.
        out: Keeps the results in this directory, with their plots. Those that are there are extended.
        save_failures: Keeps up to so many failed shots of each task in `out`.
    """
    names = names_in(decoders)
    tasks = listed(tasks)
    tasks_own = [] if isinstance(tasks, Path) else [getattr(task, "decoder", "") for task in tasks]
    others = other_decoders(names, tasks_own, custom_decoders or {})
    if save_failures and out is None:
        raise Error("save_failures needs `out`, a directory for the shots")
    if others and out is not None:
        raise Error(f"`out` can't keep the counts of {min(others)}; leave one of the two out")
    keys = {"max_shots": max_shots, "max_errors": max_errors, "max_relative_error": max_relative_error}
    keys["trust_rounds"] = trust_rounds or None
    with _written(
        tasks, decoders=[name for name in names if name not in others], seconds=seconds, out=out, **keys
    ) as (
        workload,
        spare,
    ):
        entries = workload.entries
        if entries and not any(entry.is_run for entry in entries):
            return _stats([_without_shots(entry) for entry in entries], entries, names)
        try_others([entry for entry in entries if entry.decoder is None and entry.is_run], others)
        results = spare if out is None else Path(out)
        report = _sweep(
            workload if out is None else _kept_in(results, workload),
            results,
            save_failures=save_failures,
            is_kept=out is not None,
            seconds=seconds,
            seed=seed,
            print_progress=print_progress,
        )
        rows = _rows(entries, results, report["run"])
        try:
            for i, entry in enumerate(entries):
                if others and entry.decoder is None and rows[i].shots:
                    rows[i] = with_others(rows[i], entry, workload.file.parent, report["seed"], others)
        except KeyboardInterrupt:
            warnings.warn(
                "the other decoders were interrupted, so some tasks lack their counts", stacklevel=2
            )
        return _stats(rows, entries, names)


def estimate(
    tasks: Work,
    *,
    max_relative_error: float | None = None,
    trust_rounds: bool = False,
    decoders: Iterable[str] | None = None,
    seconds: float | None = None,
    seed: int | None = None,
    out: str | os.PathLike[str] | None = None,
    print_progress: bool = False,
) -> list[Estimate]:
    """As `collect`, but by splitting (docs/splitting.md), for rates that are too low to count."""
    estimator = None if isinstance(tasks, str | os.PathLike) else "splitting"
    keys = {"estimator": estimator, "max_relative_error": max_relative_error, "decoders": decoders}
    with _written(tasks, seconds=seconds, out=out, trust_rounds=trust_rounds or None, **keys) as (
        workload,
        spare,
    ):
        results = spare if out is None else Path(out)
        report = _sweep(
            workload if out is None else _kept_in(results, workload),
            results,
            is_kept=out is not None,
            seconds=seconds,
            seed=seed,
            print_progress=print_progress,
        )
        return [
            replace(each, per_shot=None, per_round=None) if _why_failed(report, each.strong_id) else each
            for each in _estimates(workload.entries, results, report["run"])
        ]


class Job:
    """A sweep on a cluster's own machines, from `Cluster.submit` or `Cluster.job`."""

    def __init__(self, cluster_file: Path, id: str) -> None:
        self.id = id
        self._cluster_file = cluster_file
        # The files of the tasks that it was given here, by the name that their folder then had.
        self._files: dict[str, dict[str, bytes]] = {}

    def __repr__(self) -> str:
        return f"<seamgrid.Job {self.id}>"

    def _add_run(self, command: list[str], tasks: Work, flags: dict[str, Any], **keys: Any) -> str:
        """Returns what the command printed."""
        names = names_in(keys.pop("decoders"))
        keys["trust_rounds"] = keys["trust_rounds"] or None
        tasks = listed(tasks)
        if self.id and isinstance(tasks, list) and any(getattr(task, "circuit_path", None) for task in tasks):
            with self._fetched() as out:
                keys["earlier"] = [entry for run in _runs_in(out) for entry in _noted_in(out, run)[0]]
        with _written(tasks, decoders=names, seconds=flags["seconds"], **keys) as (workload, _):
            if workload.entries and not any(entry.is_run for entry in workload.entries):
                raise Error("no task asks for a shot, so there is no job to submit")
            if workload.entries:
                note_tasks(workload, names)
            printed = workload.run(*command, cluster=self._cluster_file, **flags)
            if workload.entries:
                self._files[workload.file.parent.name] = _files_of(workload)
        return printed

    @staticmethod
    def _submit(cluster_file: Path, tasks: Work, flags: dict[str, Any], **keys: Any) -> "Job":
        job = Job(cluster_file, "")
        job.id = job._add_run(["submit"], tasks, flags, **keys).split()[-1]
        return job

    def _run(self, verb: str, **options: Any) -> str:
        return run_program("job", verb, self.id, cluster=self._cluster_file, **options)

    @contextmanager
    def _fetched(self) -> Iterator[Path]:
        with tempfile.TemporaryDirectory(prefix="seamgrid-") as folder:
            self._run("fetch", out=folder, plots=False, failed_shots=False)
            yield Path(folder)

    def _read(self, read: Callable[[list[Entry], list[str], Path, int], list[Result]]) -> list[Result]:
        """Those of its runs' tasks in order. Unless it was given tasks here, any other points follow."""
        with self._fetched() as out:
            runs = _runs_in(out)
            noted = {run["run"]: _noted_in(out, run) for run in runs}
            groups = [read(*tasks, out, number) for number, tasks in noted.items() if tasks[0]]
            if len(groups) < len(runs) and not self._files:
                others = read([], [], out, 0)
                if not noted[1][0] and Path(runs[0]["source"]).name == WORKLOAD:
                    others = _in_order_of((out / runs[0]["workload"]).read_text("utf-8"), others)
                groups.append(others)
        results: list[Result] = []
        for group in groups:
            ids = {each.strong_id for each in results}
            results += [each for each in group if each.strong_id not in ids]
        return results

    @property
    def name(self) -> str:
        """As `seamgrid job list` shows it."""
        return str(json.loads(self._run("show", json=True))["name"])

    def extend(
        self,
        tasks: Work,
        *,
        max_shots: int | None = None,
        max_errors: int | None = None,
        max_relative_error: float | None = None,
        trust_rounds: bool = False,
        estimator: str | None = None,
        decoders: Iterable[str] | None = None,
        seconds: float | None = None,
        seed: int | None = None,
        save_failures: int | None = None,
    ) -> "Job":
        """Adds a run. A task that the job has counted goes on, and its limits include those shots."""
        keys = {"max_shots": max_shots, "max_errors": max_errors, "max_relative_error": max_relative_error}
        flags = {"seconds": seconds, "seed": seed, "save_failures": save_failures}
        command = ["job", "extend", self.id]
        self._add_run(
            command, tasks, flags, trust_rounds=trust_rounds, estimator=estimator, decoders=decoders, **keys
        )
        return self

    def state(self) -> str:
        """One of "queued", "running", "done", "cancelled" and "failed"."""
        return str(json.loads(self._run("show", json=True))["state"])

    def wait(self, *, print_progress: bool = False) -> "Job":
        """Waits through any outage. Ctrl-C leaves it running.

        Raises `Error` if it fails or is cancelled. But tasks that can't go on only warn, if others end well.
        """
        try:
            self._run("wait", print_progress=print_progress)
        except Error as error:
            if not re.search(r"has failed: (in run \d+, )?the point ", str(error)):
                raise
            shown = json.loads(self._run("show", json=True))
            failures = {each["run"]: each["failure"] for each in shown["failed_runs"]}
            if (last := shown["run"]) not in failures:
                raise
            with self._fetched() as out:
                # A run's own failure takes the place of one that it has from those before it.
                for run in takewhile(failures.__contains__, range(last, 0, -1)):
                    if failures[run].startswith("in run "):
                        continue
                    file = out / f"report-{run}.json"
                    report = json.loads((file if file.exists() else out / "report.json").read_bytes())
                    (record,) = (each for each in _runs_in(out) if each["run"] == run)
                    if not _warns_instead(_noted_in(out, record)[0], out, report):
                        raise Error(f"job {self.id} has failed: in run {run}, {failures[run]}") from None
        return self

    def stats(self) -> list[sinter.TaskStats]:
        """The counts so far."""
        return self._read(
            lambda entries, decoders, out, run: _stats(_rows(entries, out, run), entries, decoders)
        )

    def estimates(self) -> list[Estimate]:
        """What splitting has given so far."""
        return self._read(lambda entries, _, out, run: _estimates(entries, out, run))

    def fetch(self, out: str | os.PathLike[str]) -> None:
        """Writes what a sweep writes."""
        self._run("fetch", out=Path(out))
        for folder, files in self._files.items():
            _keep(files, Path(out), folder)

    def cancel(self) -> None:
        """Stops it, and keeps what it has counted."""
        self._run("cancel")

    def delete(self) -> None:
        """Discards a job that has ended, and its results."""
        self._run("delete")
