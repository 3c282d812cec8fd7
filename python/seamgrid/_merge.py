"""Reads several sweeps' results and files of sinter's, and adds up the points that they share."""

import json
import re
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import replace
from functools import reduce
from operator import or_
from pathlib import Path

import sinter

from seamgrid import _core
from seamgrid._history import History
from seamgrid._points import EARLIER_SPLITTING, UNCHECKED_ROUNDS, Point, Runs, grouped
from seamgrid._sources import Source, check_independent, read_source, source_of

_OURS = re.compile(r"(?P<rule>seamgrid-[a-z]+)-(?P<version>[0-9])\b(?P<suffix>.*)")


def _all_runs(points: Sequence[Point]) -> Runs | None:
    return points[0].runs and sum((point.runs for point in points if point.runs), Runs(0, 0, 0))


def _fullest_name(points: Sequence[Point]) -> str:
    """Earlier releases named no model's version. A point superseded anywhere keeps that suffix."""
    names = [name for point in points if (name := _OURS.fullmatch(point.decoder))]
    if not names:
        return max((point.decoder for point in points), key=len)
    suffix = max(sorted(name["suffix"] for name in names), key=len)
    return f"{names[0]['rule']}-{max(name['version'] for name in names)}{suffix}"


def _total(points: Sequence[Point]) -> Point:
    by_observable = sum((Counter(point.observable_errors) for point in points), Counter[str]())
    if any(point.errors and not point.observable_errors for point in points):
        by_observable.clear()  # Counts of only some shots would pass for a lower rate.
    users = sorted({str(point.metadata.get("user", "")) for point in points})
    shared = {"user": "+".join(user or "-" for user in users)} if len(users) > 1 else {}
    return replace(
        points[0],
        decoder=_fullest_name(points),
        metadata=points[0].metadata | shared,
        discards=sum(point.discards for point in points),
        shots=sum(point.shots for point in points),
        errors=sum(point.errors for point in points),
        observable_errors=dict(by_observable),
        gap_counts=dict(sum((Counter(point.gap_counts) for point in points), Counter[str]())),
        runs=_all_runs(points),
        observables_beside=max(point.observables_beside for point in points),
        may_hide_observables=all(point.may_hide_observables for point in points),
        history=reduce(or_, (point.history for point in points)),
    )


def _experiment(point: Point) -> str:
    """The same for points that differ only in their user, or in where equal noise was read from."""
    apart = ("user", "file", "noise_id") if "noise_id" in point.metadata else ("user",)
    metadata = {key: value for key, value in point.metadata.items() if key not in apart}
    era = None if point.experiment else point.era
    model = [point.circuit, era and [era.release, sorted(era.origins)]]
    return json.dumps(
        [point.decoder, point.estimator, metadata, "noise_id" in point.metadata and model],
        sort_keys=True,
    )


def _with_experiments(sources: Sequence[Source]) -> Iterator[tuple[sinter.TaskStats, History, str]]:
    """All rows, each with its id's experiment if known, or "". A `noise_id` then gets its length."""
    by_noise = defaultdict(list)
    for noise_id, experiment in sorted(set().union(*(source.experiments for source in sources))):
        by_noise[noise_id.partition("-")[0]].append((noise_id, experiment))
    for alike, history in (
        (rows, source.histories[key]) for source in sources for key, rows in source.rows.items()
    ):
        given = alike[0].json_metadata if isinstance(alike[0].json_metadata, dict) else {}
        for noise_id, experiment in by_noise[str(given.get("noise_id")).partition("-")[0]]:
            if _core.strong_id(experiment, json.dumps(given)) == alike[0].strong_id:
                strong_id = _core.strong_id(experiment, json.dumps(given | {"noise_id": noise_id}))
                for row in alike:
                    yield (
                        row.with_edits(strong_id=strong_id, json_metadata=given | {"noise_id": noise_id}),
                        history,
                        experiment,
                    )
                break
        else:
            yield from ((row, history, "") for row in alike)


def _check_names(sources: Sequence[Source]) -> None:
    """Raises ValueError unless the rows of each id agree in their decoder and metadata."""
    first_of: dict[str, tuple[object, str]] = {}
    for source in sources:
        for key, rows in source.rows.items():
            for row, place in zip(rows, source.places[key], strict=True):
                rule = re.sub(r"(-[0-9a-f]{6})+$", "", _OURS.sub(r"\g<rule>", row.decoder))
                name = (rule, row.json_metadata)
                first_name, first_place = first_of.setdefault(key, (name, place))
                if name != first_name:
                    raise ValueError(
                        f"the rows in {first_place} and in {place} share the strong_id {key:.16}, but differ "
                        "in their decoder or metadata. Mend or delete one"
                    )


def _counted(rows: Sequence[sinter.TaskStats], history: History, experiment: str) -> Point:
    """The sum of one id's rows."""
    return replace(_total([Point.from_row(row) for row in rows]), history=history, experiment=experiment)


def read_points(results: Sequence[Path | sinter.TaskStats], *, trust_rounds: bool = False) -> list[Point]:
    """Raises ValueError if two of them share noise. A path is a sweep's directory, or a CSV file.

    With `trust_rounds`, a point's `unchecked_rounds` become its `rounds`, so it joins one that had those.
    """
    sources = [read_source(each) for each in results if not isinstance(each, sinter.TaskStats)]
    if stats := [each for each in results if isinstance(each, sinter.TaskStats)]:
        sources.append(source_of(stats))
    _check_names(sources)
    check_independent(sources)
    rows = defaultdict(list)
    histories: dict[tuple[str, str], History] = defaultdict(History)
    for row, history, experiment in _with_experiments(sources):
        rows[row.strong_id, experiment].append(row)
        histories[row.strong_id, experiment] |= history
    counted = [_counted(alike, histories[key], key[1]) for key, alike in rows.items()]
    estimates = (
        replace(point, history=source.histories[key])
        for source in sources
        for key, point in source.estimates.items()
    )
    pooled = [
        _total(same)
        for same in grouped(
            estimates, lambda point: (point.strong_id, EARLIER_SPLITTING in point.decoder)
        ).values()
    ]

    def as_shown(point: Point) -> Point:
        return point.with_rounds_trusted() if trust_rounds else point

    points = []
    for alike in grouped([*counted, *pooled], lambda point: _experiment(as_shown(point))).values():
        # One user's rows of different ids are different tasks, however alike their metadata.
        origins = {(point.metadata.get("user"), UNCHECKED_ROUNDS in point.metadata) for point in alike}
        shown = list(map(as_shown, alike))
        points += [_total(shown)] if 1 < len(alike) == len(origins) else shown
    return points
