"""Reads a sweep's results or a file of sinter's, and finds shots that two of those share."""

import io
import json
import os
import re
import sys
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import combinations, pairwise
from pathlib import Path
from typing import Any

import sinter

from seamgrid import _core
from seamgrid._history import History, histories, stated_by
from seamgrid._points import Point, version_of

# A sweep's row has the shots of a run from the first number up to the second.
_LABEL = re.compile(r"run:([^:]*):(\d+)-(\d+)")
_NEEDED_COLUMNS = ("shots", "errors", "discards", "seconds", "decoder", "strong_id", "json_metadata")


@dataclass(frozen=True)
class Source:
    path: Path
    rows: dict[str, list[sinter.TaskStats]]  # By `strong_id`, in the file's order.
    places: dict[str, list[str]]  # For each of those rows, words for where it is.
    runs: set[tuple[int, int]]  # A run's seed and its number fix the noise of each of its points.
    # Each file's `noise_id` with its length, and all else that its `strong_id` covers but the metadata.
    experiments: set[tuple[str, str]]
    estimates: dict[str, Point]  # By `strong_id`. No row has them.
    histories: dict[str, History]  # By `strong_id`.


class _DamageError(Exception):
    """Its message names the file and the cause."""


def _own_lines(stats: Path) -> list[tuple[str, bytes]]:
    """A sweep's rows are from its tallies, and so are up to date. It needs none of its file's lines."""
    content, left_out = _core.read_listing(os.fsencode(stats.parent))
    if left_out:
        print(f"warning: {stats} {left_out.decode(errors='replace')}. That is left out", file=sys.stderr)
    return [(str(stats), line) for line in content.splitlines()[1:]]


def _checked_lines(stats: Path) -> list[tuple[str, bytes]]:
    """Each row's place, and its line in the order of sinter's columns."""
    lines = stats.read_bytes().splitlines()
    header = next(filter(bytes.strip, lines), b"").decode("utf-8-sig", errors="replace")
    columns = {name.strip(' "') for name in header.split(",")}
    if lacking := [name for name in _NEEDED_COLUMNS if name not in columns]:
        raise _DamageError(
            f"{stats} has no results in sinter's format: its first line, {header[:80]!r}, must be UTF-8 and "
            f"name the columns, between commas. It lacks {', '.join(lacking)}"
        )
    rows, damage = _core.read_rows(b"\n".join(lines))
    if damage:
        raise _DamageError(f"{stats} {damage.decode(errors='replace')}. Mend or delete that")
    return [(f"line {number} of {stats}", line) for number, text in rows for line in text.splitlines()]


def _row_in(line: bytes) -> sinter.TaskStats:
    (row,) = sinter.read_stats_from_csv_files(io.StringIO(f"{sinter.CSV_HEADER}\n{line.decode()}"))
    return row.with_edits(decoder=row.decoder.strip(), strong_id=row.strong_id.strip())


def _source(path: Path, placed: Sequence[tuple[str, sinter.TaskStats]], tallies: Any, records: Any) -> Source:
    """`tallies` and `records` are from a sweep's tallies.json and run.json, or empty."""
    rows, places = defaultdict(list), defaultdict(list)
    for place, row in placed:
        rows[row.strong_id].append(row)
        places[row.strong_id].append(place)
    labels = {f"{run['seed']}.{run['run']}" for run in records}
    return Source(
        path,
        dict(rows),
        dict(places),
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
            str(path),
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


def read_source(path: Path) -> Source:
    """`path` is a sweep's directory, or a CSV file."""
    stats = path / "stats.csv" if path.is_dir() else path

    def beside(name: str) -> Any:
        file = stats.with_name(name)
        try:
            return json.loads(file.read_bytes()) if stats.name == "stats.csv" and file.exists() else {}
        except ValueError as error:
            raise _DamageError(f"{file} is damaged: {error}") from None

    try:
        tallies = beside("tallies.json")
        lines = _own_lines(stats) if tallies else _checked_lines(stats)
        placed = [(place, _row_in(line)) for place, line in lines]
        return _source(path, placed, tallies, beside("run.json").get("runs", []))
    except FileNotFoundError:
        raise ValueError(
            f"there is no {stats.absolute()}; give a sweep's --out directory, or a CSV file of sinter's"
        ) from None
    except _DamageError as error:
        raise ValueError(str(error)) from None
    except (ValueError, KeyError, TypeError, AttributeError, AssertionError) as error:
        raise ValueError(
            f"{path} has no results in sinter's format, or they are damaged: {error!r}"
        ) from None


def source_of(stats: Sequence[sinter.TaskStats]) -> Source:
    """As if they were a CSV file's rows."""
    return _source(Path("the stats"), [(f"row {i} of the stats", row) for i, row in enumerate(stats)], {}, [])


def labels_of(row: sinter.TaskStats) -> Iterator[tuple[str, int, int, int]]:
    """Each one's run, its range, and its shots, which are more if sinter added a copy of the row."""
    for key, shots in row.custom_counts.items():
        if label := _LABEL.fullmatch(key):
            yield label[1], int(label[2]), int(label[3]), shots


def _check_labels(key: str, sources: Sequence[Source]) -> None:
    """`sources` are those that have shots of that id."""
    labels = sorted(
        (*label, place)
        for each in sources
        for row, place in zip(each.rows[key], each.places[key], strict=True)
        for label in labels_of(row)
    )
    twice = [(place, place) for _, start, end, shots, place in labels if shots > end - start]
    twice += [(a[-1], b[-1]) for a, b in pairwise(labels) if a[0] == b[0] and b[1] < a[2]]
    for a, b in twice:
        where = f"{a} has the same shots twice" if a == b else f"{a} and {b} have the same shots"
        raise ValueError(
            f"{where}, of the point {key:.16}, so one row is a copy or has the same seed; leave it out"
        )
    # A row without labels, as sinter writes them all, may be the sum of any others.
    for source in sources if len(sources) > 1 else ():
        if any(row.shots > sum(shots for *_, shots in labels_of(row)) for row in source.rows[key]):
            other = next(each for each in sources if each is not source)
            raise ValueError(
                f"{source.path} has shots of the point {key:.16} without a label, so perhaps it is a copy of "
                f"{other.path} in part. If they share no shots, join them with `sinter combine A.csv B.csv > "
                "both.csv`. Otherwise give only the fuller one, or the directory that counted them"
            )


def check_independent(sources: Sequence[Source]) -> None:
    """Raises ValueError if they have any shots twice, or shots with the same noise."""
    for a, b in combinations(sources, 2):
        is_ours = any(a.rows[key][0].decoder.startswith("seamgrid") for key in a.rows.keys() & b.rows.keys())
        if (is_ours or a.estimates.keys() & b.estimates.keys()) and (runs := a.runs & b.runs):
            seed, number = min(runs)
            raise ValueError(
                f"{a.path} and {b.path} both have run {number} with the seed {seed}, so their shots share "
                "noise and can't be added up. Leave one out, or run it again with another seed"
            )
    for key in sorted({key for source in sources for key in source.rows}):
        _check_labels(key, [each for each in sources if any(row.shots for row in each.rows.get(key, ()))])
