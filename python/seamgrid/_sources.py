"""Reads a sweep's results or a file of sinter's, and finds shots that two of those share."""

import csv
import io
import json
import os
import re
import sys
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import accumulate, combinations, pairwise, takewhile
from pathlib import Path
from typing import Any

import sinter

from seamgrid import _core
from seamgrid._history import History, histories, stated_by
from seamgrid._points import Point, version_of

# A sweep's row has the shots of a run from the first number up to the second.
_LABEL = re.compile(r"run:([^:]*):(\d+)-(\d+)")
_SWEEPS_KEYS = {"user", "d", "modules", "rounds", "p_bulk", "p_seam", "basis"}
# Independent runs of sinter may well start with the same few small rows.
_TELLING_SHOTS = 1000

_Rows = Sequence[sinter.TaskStats]


@dataclass(frozen=True)
class Source:
    path: Path
    rows: dict[str, list[sinter.TaskStats]]  # By `strong_id`, in the file's order.
    runs: set[tuple[int, int]]  # A run's seed and its number fix the noise of each of its points.
    # Each file's `noise_id` with its length, and all else that its `strong_id` covers but the metadata.
    experiments: set[tuple[str, str]]
    estimates: dict[str, Point]  # By `strong_id`. No row has them.
    histories: dict[str, History]  # By `strong_id`.


def _read_rows(stats: Path, is_sweeps: bool) -> list[sinter.TaskStats]:
    """Each line's, without adding any up. A sweep's own are from its tallies, and so are up to date."""
    content, left_out = (
        _core.read_listing(os.fsencode(stats.parent)) if is_sweeps else (stats.read_bytes(), b"")
    )
    if left_out:
        print(f"warning: {stats} {left_out.decode(errors='replace')}. That is left out", file=sys.stderr)
    csv.field_size_limit(max(csv.field_size_limit(), len(content)))  # A row may have many runs' labels.
    header, *lines = io.StringIO(content.decode("utf-8-sig"), newline=None)
    sinter.read_stats_from_csv_files(io.StringIO(header))  # It refuses any other format.
    lines = [line for line in lines if line.strip(", \n")]  # A spreadsheet saves an empty row as commas.
    rows = (row for line in lines for row in sinter.read_stats_from_csv_files(io.StringIO(header + line)))
    return [row.with_edits(decoder=row.decoder.strip(), strong_id=row.strong_id.strip()) for row in rows]


def read_source(path: Path) -> Source:
    """`path` is a sweep's directory, or a CSV file."""
    stats = path / "stats.csv" if path.is_dir() else path

    def beside(name: str) -> Any:
        file = stats.with_name(name)
        return json.loads(file.read_bytes()) if stats.name == "stats.csv" and file.exists() else {}

    try:
        tallies = beside("tallies.json")
        rows = defaultdict(list)
        for row in _read_rows(stats, is_sweeps=bool(tallies)):
            rows[row.strong_id].append(row)
        records = beside("run.json").get("runs", [])
        labels = {f"{run['seed']}.{run['run']}" for run in records}
        return Source(
            path,
            dict(rows),
            {(run["seed"], run["run"]) for run in records},
            {
                (point["metadata"]["noise_id"], point["experiment"])
                for point in tallies.get("points", {}).values()
                if point.get("experiment")
            },
            {
                key: Point.from_estimate(point)
                for key, point in tallies.get("points", {}).items()
                if "split" in point
            },
            histories(
                records,
                (
                    (key, version_of(row.decoder), {run for run, *_ in labels_of(row)}, stated_by(row))
                    for key, alike in rows.items()
                    for row in alike
                ),
                # Older tallies don't say whose shots are whose.
                tallies.get("own", dict.fromkeys(tallies.get("points", ()), labels)),
            ),
        )
    except FileNotFoundError:
        raise ValueError(
            f"there is no {stats.absolute()}; give a sweep's --out directory, or a CSV file of sinter's"
        ) from None
    except (ValueError, KeyError, TypeError, AttributeError, AssertionError, csv.Error) as error:
        raise ValueError(
            f"{path} has no results in sinter's format, or they are damaged: {error!r}"
        ) from None


def labels_of(row: sinter.TaskStats) -> Iterator[tuple[str, int, int, int]]:
    """Each one's run, its range, and its shots, which are more if sinter added a copy of the row."""
    for key, shots in row.custom_counts.items():
        if label := _LABEL.fullmatch(key):
            yield label[1], int(label[2]), int(label[3]), shots


def _lacks_labels(rows: _Rows) -> bool:
    """Whether they have a sweep's shots that could be anyone's: an earlier release's, or stripped ones."""
    metadata = rows[0].json_metadata
    is_sweeps = (
        rows[0].decoder.startswith("seamgrid")
        and isinstance(metadata, dict)
        and metadata.keys() >= _SWEEPS_KEYS
    )
    labelled = sum(shots for row in rows for *_, shots in labels_of(row))
    return is_sweeps and sum(row.shots for row in rows) > labelled


def _check_labels(key: str, sources: Sequence[Source]) -> None:
    labels = sorted(
        (*label, each.path) for each in sources for row in each.rows[key] for label in labels_of(row)
    )
    twice = [(path, path) for _, start, end, shots, path in labels if shots > end - start]
    twice += [(a[-1], b[-1]) for a, b in pairwise(labels) if a[0] == b[0] and b[1] < a[2]]
    for a, b in twice:
        where = f"{a} has the same shots twice" if a == b else f"{a} and {b} have the same shots"
        raise ValueError(
            f"{where}, of the point {key:.16}, so one row is a copy or has the same seed; leave it out"
        )
    for source in sources if len(sources) > 1 else ():
        if _lacks_labels(source.rows[key]):
            other = next(each for each in sources if each is not source)
            raise ValueError(
                f"{source.path} has shots of the point {key:.16} without a label, so perhaps it is a copy of "
                f"{other.path} in part. Give the directory that counted them instead. Or, if you know that "
                "it isn't, join the files with `sinter combine`"
            )


# sinter labels nothing, so its own files can only be compared row by row.


def _repeats(a: sinter.TaskStats, b: sinter.TaskStats) -> bool:
    """Their seconds, to the digits that sinter keeps, make that too unlikely to be chance."""
    longer = max(a.seconds, b.seconds)
    rounding = 0.0006 if longer < 1 else 0.006 if longer < 10 else 0.051
    return (a.shots, a.errors, a.discards) == (b.shots, b.errors, b.discards) and (
        a.shots > 0 and abs(a.seconds - b.seconds) <= rounding
    )


def _shared_start(a: _Rows, b: _Rows) -> _Rows:
    return [first for first, _ in takewhile(lambda pair: _repeats(*pair), zip(a, b, strict=False))]


def _has_copy_of(rows: _Rows, original: _Rows) -> bool:
    """Whether `rows` have the original as it is or once was: row for row, or summed by `sinter combine`."""
    totals = {total.shots: total for total in accumulate(original)}
    for start, row in enumerate(rows):
        if not (total := totals.get(row.shots)) or not _repeats(row, total):
            continue
        shared = _shared_start(rows[start:], original) or [row]
        shots = sum(count.shots for count in shared)
        if shots >= _TELLING_SHOTS or len(shared) == len(rows) or shots == max(totals):
            return True
    return False


def check_independent(sources: Sequence[Source]) -> None:
    """Raises ValueError if they have any shots twice, or shots with the same noise."""
    for a, b in combinations(sources, 2):
        shared = sorted(a.rows.keys() & b.rows.keys())
        is_ours = any(a.rows[key][0].decoder.startswith("seamgrid") for key in shared)
        if (is_ours or a.estimates.keys() & b.estimates.keys()) and (runs := a.runs & b.runs):
            seed, number = min(runs)
            raise ValueError(
                f"{a.path} and {b.path} both have run {number} with the seed {seed}, so their shots share "
                "noise and can't be added up. Leave one out, or run it again with another seed"
            )
        for key in shared:
            first, second = ([row for row in each.rows[key] if not any(labels_of(row))] for each in (a, b))
            if _has_copy_of(first, second) or _has_copy_of(second, first):
                raise ValueError(
                    f"{a.path} and {b.path} have the same row {key:.16}, so one is a copy; leave it out"
                )
    for key in sorted({key for source in sources for key in source.rows}):
        _check_labels(key, [source for source in sources if key in source.rows])
