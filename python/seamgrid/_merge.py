"""Reads several sweeps' results and files of sinter's, and adds up the points that they share."""

import json
from collections import Counter
from collections.abc import Sequence
from dataclasses import replace
from itertools import combinations
from pathlib import Path

import sinter

from seamgrid._points import Point, grouped
from seamgrid._sources import check_independent, read_source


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
    apart = ("user", "file", "noise_id") if "noise_id" in point.metadata else ("user",)
    metadata = {key: value for key, value in point.metadata.items() if key not in apart}
    return json.dumps(
        [point.decoder, metadata, "noise_id" in point.metadata and point.circuit], sort_keys=True
    )


def read_points(paths: Sequence[Path]) -> list[Point]:
    """Raises ValueError if two of them share noise. A path is a sweep's directory, or a CSV file."""
    sources = [read_source(path) for path in paths]
    for a, b in combinations(sources, 2):
        check_independent(a, b)
    rows: dict[str, sinter.TaskStats] = {}
    for row in (row for source in sources for alike in source.rows.values() for row in alike):
        rows[row.strong_id] = rows[row.strong_id] + row if row.strong_id in rows else row
    points = []
    for alike in grouped(map(Point.from_row, rows.values()), _experiment).values():
        # One user's rows of different ids are different tasks, however alike their metadata.
        distinct_users = len({point.metadata.get("user") for point in alike}) == len(alike)
        points += [_total(alike)] if len(alike) > 1 and distinct_users else alike
    return points
