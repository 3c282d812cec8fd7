"""Reads several sweeps' results and files of sinter's, and adds up the points that they share."""

import json
import re
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import replace
from pathlib import Path

import sinter

from seamgrid import _core
from seamgrid._points import EARLIER_SPLITTING, Point, Runs, grouped
from seamgrid._sources import Source, check_independent, read_source


def _all_runs(points: Sequence[Point]) -> Runs | None:
    return points[0].runs and sum((point.runs for point in points if point.runs), Runs(0, 0, 0))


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
        runs=_all_runs(points),
    )


def _experiment(point: Point) -> str:
    """The same for points that differ only in their user, or in where equal noise was read from."""
    apart = ("user", "file", "noise_id") if "noise_id" in point.metadata else ("user",)
    metadata = {key: value for key, value in point.metadata.items() if key not in apart}
    return json.dumps(
        [point.decoder, point.estimator, metadata, "noise_id" in point.metadata and point.circuit],
        sort_keys=True,
    )


def _with_lengths(sources: Sequence[Source]) -> Iterator[sinter.TaskStats]:
    """All rows. One whose `noise_id` has no length gets it, if its id is that of a known experiment."""
    by_noise = defaultdict(list)
    for noise_id, experiment in sorted(set().union(*(source.experiments for source in sources))):
        by_noise[noise_id.partition("-")[0]].append((noise_id, experiment))
    for row in (row for source in sources for alike in source.rows.values() for row in alike):
        given = row.json_metadata if isinstance(row.json_metadata, dict) else {}
        for noise_id, experiment in by_noise[str(given.get("noise_id"))]:
            if _core.strong_id(experiment, json.dumps(given)) == row.strong_id:
                metadata = {**given, "noise_id": noise_id}
                strong_id = _core.strong_id(experiment, json.dumps(metadata))
                yield row.with_edits(strong_id=strong_id, json_metadata=metadata)
                break
        else:
            yield row


def _added(a: sinter.TaskStats, b: sinter.TaskStats) -> sinter.TaskStats:
    """A point that one directory has superseded has a suffix on its decoder there, and keeps that."""
    shorter, longer = sorted((a, b), key=lambda row: len(row.decoder))
    if re.fullmatch(rf"{re.escape(shorter.decoder)}(-[0-9a-f]{{6}})+", longer.decoder):
        shorter = shorter.with_edits(decoder=longer.decoder)
    return shorter + longer


def read_points(paths: Sequence[Path]) -> list[Point]:
    """Raises ValueError if two of them share noise. A path is a sweep's directory, or a CSV file."""
    sources = [read_source(path) for path in paths]
    check_independent(sources)
    rows: dict[str, sinter.TaskStats] = {}
    for row in _with_lengths(sources):
        rows[row.strong_id] = _added(rows[row.strong_id], row) if row.strong_id in rows else row
    estimates = (point for source in sources for point in source.estimates.values())
    pooled = [
        replace(max(same, key=lambda point: len(point.decoder)), runs=_all_runs(same))
        for same in grouped(
            estimates, lambda point: (point.strong_id, EARLIER_SPLITTING in point.decoder)
        ).values()
    ]
    points = []
    for alike in grouped([*map(Point.from_row, rows.values()), *pooled], _experiment).values():
        # One user's rows of different ids are different tasks, however alike their metadata.
        distinct_users = len({point.metadata.get("user") for point in alike}) == len(alike)
        points += [_total(alike)] if len(alike) > 1 and distinct_users else alike
    return points
