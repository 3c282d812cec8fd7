"""Reads several sweeps' results and files of sinter's, and adds up the points that they share."""

import json
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import combinations
from pathlib import Path

import sinter

from seamgrid._points import Point, grouped


@dataclass(frozen=True)
class _Source:
    path: Path
    rows: dict[str, sinter.TaskStats]  # By `strong_id`.
    runs: set[tuple[int, int]]  # A run's seed and its number fix the noise of each of its points.


def _read(path: Path) -> _Source:
    stats = path / "stats.csv" if path.is_dir() else path
    record = stats.with_name("run.json")
    try:
        with stats.open(encoding="utf-8-sig") as file:
            rows = sinter.read_stats_from_csv_files(file)
        runs = (
            json.loads(record.read_bytes())["runs"] if stats.name == "stats.csv" and record.exists() else []
        )
        return _Source(
            path, {row.strong_id: row for row in rows}, {(run["seed"], run["run"]) for run in runs}
        )
    except (ValueError, KeyError, TypeError, AttributeError, AssertionError) as error:
        raise ValueError(
            f"{path} has no results in sinter's format, or they are damaged: {error!r}"
        ) from None


def _check_independent(a: _Source, b: _Source) -> None:
    shared = [key for key in a.rows.keys() & b.rows.keys() if a.rows[key].decoder.startswith("seamgrid")]
    if shared and (runs := a.runs & b.runs):
        seed, number = min(runs)
        raise ValueError(
            f"{a.path} and {b.path} both have run {number} with the seed {seed}, so their shots share noise "
            "and can't be added up. Leave one out, or run it again with another seed"
        )
    for key in a.rows.keys() & b.rows.keys():
        # Its seconds make an equal row too unlikely to be chance.
        if a.rows[key] == b.rows[key] and not (a.runs and b.runs and key in shared):
            raise ValueError(
                f"{a.path} and {b.path} have the same row {key:.16}, so one is a copy; leave it out"
            )


def _total(points: Sequence[Point]) -> Point:
    by_observable = sum((Counter(point.observable_errors) for point in points), Counter[str]())
    users = sorted({str(point.metadata.get("user", "")) for point in points})
    return replace(
        points[0],
        metadata={**points[0].metadata, "user": "+".join(user or "-" for user in users)},
        shots=sum(point.shots for point in points),
        errors=sum(point.errors for point in points),
        observable_errors=dict(by_observable),
        gap_counts=dict(sum((Counter(point.gap_counts) for point in points), Counter[str]())),
    )


def _experiment(point: Point) -> str:
    """The same for points that differ only in their user, or in where equal noise was read from."""
    apart = ("user", "file") if "noise_id" in point.metadata else ("user",)
    metadata = {key: value for key, value in point.metadata.items() if key not in apart}
    return json.dumps([point.decoder, metadata], sort_keys=True)


def read_points(paths: Sequence[Path]) -> list[Point]:
    """Raises ValueError if two of them share noise. A path is a sweep's directory, or a CSV file."""
    sources = [_read(path) for path in paths]
    for a, b in combinations(sources, 2):
        _check_independent(a, b)
    rows: dict[str, sinter.TaskStats] = {}
    for key, row in (item for source in sources for item in source.rows.items()):
        rows[key] = rows[key] + row if key in rows else row
    points = []
    for alike in grouped(map(Point.from_row, rows.values()), _experiment).values():
        # One user's rows of different ids are different tasks, however alike their metadata.
        distinct_users = len({point.metadata.get("user") for point in alike}) == len(alike)
        points += [_total(alike)] if len(alike) > 1 and distinct_users else alike
    return points
