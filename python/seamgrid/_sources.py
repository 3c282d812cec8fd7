"""Reads a sweep's results or a file of sinter's, and finds shots that two of those share."""

import io
import json
import os
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from itertools import accumulate, takewhile
from pathlib import Path
from typing import Any

import sinter

from seamgrid import _core

# Independent runs of sinter may well start with the same few small rows.
_TELLING_SHOTS = 1000


@dataclass(frozen=True)
class _Count:
    shots: int = 0
    errors: int = 0
    discards: int = 0
    seconds: float = 0

    @staticmethod
    def of(counted: dict[str, Any]) -> "_Count":
        return _Count(*(counted[key] for key in ("shots", "errors", "discards", "seconds")))

    def __add__(self, other: "_Count") -> "_Count":
        return _Count(*(a + b for a, b in zip(vars(self).values(), vars(other).values(), strict=True)))

    def repeats(self, other: "_Count") -> bool:
        """Its seconds, to the digits that sinter keeps, make that too unlikely to be chance."""
        longer = max(self.seconds, other.seconds)
        rounding = 0.0006 if longer < 1 else 0.006 if longer < 10 else 0.051
        return (self.shots, self.errors, self.discards) == (other.shots, other.errors, other.discards) and (
            self.shots > 0 and abs(self.seconds - other.seconds) <= rounding
        )


@dataclass(frozen=True)
class Source:
    path: Path
    rows: dict[str, list[sinter.TaskStats]]  # By `strong_id`, in the file's order.
    runs: set[tuple[int, int]]  # A run's seed and its number fix the noise of each of its points.
    tallies: dict[str, _Count]  # What a sweep's directory knows of its rows.
    added: dict[str, _Count]  # The part of that which came as others' rows.
    # Each file's `noise_id` with its length, and all else that its `strong_id` covers but the metadata.
    experiments: set[tuple[str, str]]

    def counts(self, key: str) -> list[_Count]:
        return [_Count(row.shots, row.errors, row.discards, row.seconds) for row in self.rows[key]]

    def own(self, key: str) -> _Count | None:
        """What its own runs counted."""
        if key not in self.tallies:
            return None
        both = zip(
            vars(self.tallies[key]).values(), vars(self.added.get(key, _Count())).values(), strict=True
        )
        return _Count(*(total - added for total, added in both))

    def brought(self, key: str) -> list[_Count]:
        """The rows that may have come from elsewhere. Those that a sweep has taken in are as one."""
        counts = self.counts(key)
        if key not in self.tallies:
            return counts
        known = sum(1 for total in accumulate(counts) if total.shots <= self.tallies[key].shots)
        return [self.added[key], *counts[known:]] if key in self.added else counts[known:]

    def reported(self) -> Iterator[dict[str, _Count]]:
        """Its points as each run left them. A report has no seconds."""
        directory = self.path if self.path.is_dir() else self.path.parent
        for file in directory.glob("*report-*.json") if self.tallies else ():
            with suppress(OSError, ValueError, KeyError, TypeError):  # It may be a file of the user's own.
                points = json.loads(file.read_bytes())["points"]
                yield {point["strong_id"]: _Count.of({**point, "seconds": 0}) for point in points}

    def may_hide_copy_from(self, other: "Source", key: str) -> bool:
        """Whether it has others' shots that no comparison can tell from those of `other`.

        A sweep sums the rows that it takes in, and rewrites its own as it goes on.
        """
        if key in self.added:
            return True
        # A lone row may be newer than its tally, in a copy of a running sweep.
        is_all_its_own = key in self.tallies and (len(self.rows[key]) == 1 or not self.brought(key))
        return bool(self.tallies) and not is_all_its_own and key in other.tallies


def read_rows(stats: Path) -> list[sinter.TaskStats]:
    """Each line's, without adding any up."""
    is_sweeps = stats.with_name("tallies.json").exists()
    content = _core.read_stats_file(os.fsencode(stats)) if is_sweeps else stats.read_bytes()
    header, *lines = io.StringIO(content.decode("utf-8-sig"), newline=None)
    sinter.read_stats_from_csv_files(io.StringIO(header))  # It refuses any other format.
    lines = [line for line in lines if line.strip(", \n")]  # A spreadsheet saves an empty row as commas.
    return [row for line in lines for row in sinter.read_stats_from_csv_files(io.StringIO(header + line))]


def read_source(path: Path) -> Source:
    """`path` is a sweep's directory, or a CSV file."""
    stats = path / "stats.csv" if path.is_dir() else path

    def beside(name: str) -> Any:
        file = stats.with_name(name)
        return json.loads(file.read_bytes()) if stats.name == "stats.csv" and file.exists() else {}

    try:
        rows = defaultdict(list)
        for row in read_rows(stats):
            rows[row.strong_id].append(row)
        tallies = beside("tallies.json")  # After the rows, so it is no older.
        return Source(
            path,
            dict(rows),
            {(run["seed"], run["run"]) for run in beside("run.json").get("runs", [])},
            {key: _Count.of(point["tally"]) for key, point in tallies.get("points", {}).items()},
            {key: _Count.of(tally) for key, tally in tallies.get("added", {}).items()},
            {
                (point["metadata"]["noise_id"], point["experiment"])
                for point in tallies.get("points", {}).values()
                if point.get("experiment")
            },
        )
    except (ValueError, KeyError, TypeError, AttributeError, AssertionError) as error:
        raise ValueError(
            f"{path} has no results in sinter's format, or they are damaged: {error!r}"
        ) from None


def _shared_start(a: Sequence[_Count], b: Sequence[_Count]) -> list[_Count]:
    return [first for first, _ in takewhile(lambda pair: pair[0].repeats(pair[1]), zip(a, b, strict=False))]


def _has_copy_of(rows: Sequence[_Count], original: Sequence[_Count]) -> bool:
    """Whether `rows` have the original as it is or once was: row for row, or summed by `sinter combine`."""
    totals = {total.shots: total for total in accumulate(original)}
    for start, row in enumerate(rows):
        if not (total := totals.get(row.shots)) or not row.repeats(total):
            continue
        shared = _shared_start(rows[start:], original) or [row]
        shots = sum(count.shots for count in shared)
        if shots >= _TELLING_SHOTS or len(shared) == len(rows) or shots == max(totals):
            return True
    return False


def _copies_from(a: Source, b: Source, key: str) -> bool:
    originals = [b.counts(key), *([own] for own in [b.own(key)] if own), b.brought(key)]
    return any(_has_copy_of(a.brought(key), original) for original in originals)


def _is_older_copy(bare: Source, other: Source) -> bool:
    """Whether a file without seeds has the counts that `other` once had, in all their shared points."""
    if bare.runs:
        return False

    def has(key: str, count: _Count) -> bool:
        rows = bare.counts(key)
        return count in (replace(each, seconds=0) for each in (*rows, *accumulate(rows)))

    for report in other.reported():
        # A point that has gained nothing since still has its row, whose seconds tell more.
        shared = report.keys() & bare.rows.keys() & other.tallies.keys()
        if shared and all(
            report[key].shots < other.tallies[key].shots and has(key, report[key]) for key in shared
        ):
            return True
    return False


def check_independent(a: Source, b: Source) -> None:
    """Raises ValueError if they have the same shots, or shots with the same noise."""
    shared = sorted(a.rows.keys() & b.rows.keys())
    if any(a.rows[key][0].decoder.startswith("seamgrid") for key in shared) and (runs := a.runs & b.runs):
        seed, number = min(runs)
        raise ValueError(
            f"{a.path} and {b.path} both have run {number} with the seed {seed}, so their shots share noise "
            "and can't be added up. Leave one out, or run it again with another seed"
        )
    for bare, other in ((a, b), (b, a)) if shared else ():
        if _is_older_copy(bare, other):
            raise ValueError(
                f"{bare.path} has the counts that {other.path} had after an earlier run, so perhaps "
                "it is a copy; leave it out. If it isn't, add its rows to that stats.csv"
            )
    for key in shared:
        if _copies_from(a, b, key) or _copies_from(b, a, key):
            raise ValueError(
                f"{a.path} and {b.path} have the same row {key:.16}, so one is a copy; leave it out"
            )
        for taker, other in ((a, b), (b, a)):
            if taker.may_hide_copy_from(other, key):
                raise ValueError(
                    f"{taker.path} has others' shots in its row {key:.16}, so perhaps it is a copy of "
                    f"{other.path} in part; leave one out. If it isn't, add the other's rows to its stats.csv"
                )
