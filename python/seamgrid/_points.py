"""The points of sweeps' results, and the curves that they form."""

import json
import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from itertools import pairwise
from typing import Any, TypeGuard, TypeVar

import sinter

from seamgrid import _core

K = TypeVar("K")

# The decoders of results in format version 1, which guessed how many rounds a Stim file's shot has.
_FIRST_RELEASE = ("seamgrid-plain", "seamgrid-correlated")
# These say where a point came from, and are no setting of the experiment.
_ORIGIN_KEYS = ("user", "file", "noise_id", "observables")
# These tell the curves of one panel apart.
_CURVE_KEYS = ("d", "rounds", "core", "buffer")


def is_number(value: object) -> TypeGuard[float]:
    return isinstance(value, int | float) and not isinstance(value, bool)


def _count(value: object) -> int | None:
    return value if isinstance(value, int) and 0 <= value < 2**63 else None


@dataclass(frozen=True, eq=False)
class Point:
    decoder: str
    metadata: dict[str, Any]
    shots: int  # Without those that were discarded.
    errors: int
    observable_errors: dict[str, int] = field(default_factory=dict)
    # C12 and E12 are the correct and the wrong shots in the bin that starts at a gap of 12.
    gap_counts: dict[str, int] = field(default_factory=dict)

    @staticmethod
    def from_row(row: sinter.TaskStats) -> "Point":
        given = row.json_metadata if isinstance(row.json_metadata, dict) else {}
        metadata = {
            key: json.dumps(value) if isinstance(value, list | dict) else value
            for key, value in given.items()
            if value is not None
        }
        decoder = row.decoder
        if decoder in _FIRST_RELEASE:
            decoder += " (first release)"
            if "file" in metadata:
                metadata.pop("rounds", None)
        by_observable, by_gap = (
            {key: count for key, count in row.custom_counts.items() if count and re.fullmatch(pattern, key)}
            for pattern in (r"L\d+", "[CE](0|[1-9][0-9]*)")
        )
        return Point(decoder, metadata, row.shots - row.discards, row.errors, by_observable, by_gap)

    @property
    def rounds(self) -> int | None:
        """Of a shot: 0 if it is endless, and None if nobody has said."""
        return _count(self.metadata.get("rounds"))

    @property
    def code_distance(self) -> float:
        """That of the observable. The built-in circuit's `d` is only one module's."""
        modules = re.fullmatch(r"(\d+)x(\d+)", str(self.metadata.get("modules")))
        across = int(modules[1 if self.metadata.get("basis") == "X" else 2]) if modules else 1
        distance: float = self.metadata["d"] * (1 if "file" in self.metadata else across)
        return distance

    def _rate_with(self, rounds: int | None) -> _core.ErrorRate:
        observables = min(_count(self.metadata.get("observables")) or 1, 4096)
        counts = list(self.observable_errors.values())
        return _core.error_rate(self.shots, self.errors, counts, rounds, observables)

    @cached_property
    def rate(self) -> _core.ErrorRate:
        return self._rate_with(self.rounds)

    def flips_per_shot(self) -> _core.Estimate | None:
        """In proportion to the logical flips in a shot, those that cancel included, if it is measured."""
        return self._rate_with(2**30).per_round if self.rate.flag == "" else None

    def estimate(self, unit: str) -> _core.Estimate | None:
        """The rate per "shot" or "round", unless it says nothing. With no errors, only its `high` does."""
        if self.rate.flag in ("", "no errors"):
            return self.rate.per_shot if unit == "shot" else self.rate.per_round
        return self.rate.per_shot if self.rate.flag == "saturated" and unit == "shot" else None

    @property
    def settings(self) -> dict[str, Any]:
        return {key: value for key, value in self.metadata.items() if key not in _ORIGIN_KEYS}


@dataclass(frozen=True)
class Panel:
    """Points that differ only along `x` and from curve to curve."""

    title: str
    x: str
    curves: dict[str, list[Point]]  # By label.


def sort_key(value: object) -> tuple[Any, ...]:
    if isinstance(value, tuple):
        return tuple(sort_key(part) for part in value)
    return (0, value) if is_number(value) else (1, str(value))


def grouped(points: Iterable[Point], key: Callable[[Point], K]) -> dict[K, list[Point]]:
    """In the order of the keys, which may mix numbers, text and None."""
    groups = defaultdict(list)
    for point in points:
        groups[key(point)].append(point)
    return dict(sorted(groups.items(), key=lambda group: sort_key(group[0])))


def values_of(points: Iterable[Point], key: str) -> set[Any]:
    return {point.metadata.get(key) for point in points}


def is_numeric(points: Sequence[Point], key: str) -> bool:
    return all(is_number(value) for value in values_of(points, key))


def _follows(points: Sequence[Point], key: str, leader: str) -> bool:
    """Whether each value of `leader` has a value of `key` of its own, and they rise or fall together."""
    if not (is_numeric(points, key) and is_numeric(points, leader)):
        return False
    steps = list(pairwise(sorted({(point.metadata[leader], point.metadata[key]) for point in points})))
    rises = {after[1] > before[1] for before, after in steps}
    return len(rises) == 1 and all(a != c and b != d for (a, b), (c, d) in steps)


def _namer(points: Sequence[Point], key: str, leader: str) -> Callable[[Point], str]:
    """Words a setting so that most points share the words: by itself, or in terms of `leader`."""

    def by_value(point: Point) -> str:
        return f"{key} = {point.metadata[key]}" if key in point.metadata else ""

    def by_ratio(point: Point) -> str:
        if key not in point.metadata:
            return ""
        return f"{key} = {point.metadata[key] / point.metadata[leader]:.6g} {leader}"

    namers: list[Callable[[Point], str]] = [by_value]
    having = [point for point in points if key in point.metadata]  # Other decoders' rows may lack `rounds`.
    if is_numeric(having, key) and is_numeric(having, leader) and 0 not in values_of(having, leader):
        namers.append(by_ratio)
    if key != "rounds" and len(values_of(points, leader)) > 2 and _follows(points, key, leader):
        values = values_of(points, key)
        namers.append(lambda _: f"{key} from {min(values)} to {max(values)}, with {leader}")
    return min(namers, key=lambda namer: len({namer(point) for point in points}))


def _label(namers: Sequence[Callable[[Point], str]], point: Point, last: str = "") -> str:
    return ", ".join(filter(None, [*(namer(point) for namer in namers), last]))


def families(points: Iterable[Point]) -> list[list[Point]]:
    """Points whose settings have the same keys, and so can share axes."""
    return list(
        grouped(points, lambda point: tuple(sorted(set(point.settings) - set(_CURVE_KEYS[1:])))).values()
    )


def swept_key(family: Sequence[Point]) -> str:
    """What the family varies most: the noise if it does, or else the distance, or else the file."""
    keys = sorted({key for point in family for key in point.settings if is_numeric(family, key)})
    noises = [key for key in keys if key not in _CURVE_KEYS]
    # A key that only follows the distance, such as a count of qubits, is no noise.
    free = [key for key in noises if not _follows(family, key, "d")]
    most_varied = sorted(free, key=lambda key: -len(values_of(family, key)))
    candidates = [key for key in (*most_varied[:1], "d", "rounds") if key in keys]
    varied = [key for key in candidates if len(values_of(family, key)) > 1]
    if any("file" in point.metadata for point in family) and varied in ([], ["rounds"]):
        return "file"
    return next(iter(varied or candidates), "decoder")


def panels(family: Sequence[Point], x: str) -> list[Panel]:
    """Splits a family by every setting but `x`. A curve never joins decoders, or kinds of shot length."""
    keys = sorted(
        {key for point in family for key in point.settings} - {x}, key=lambda key: (key != "d", key)
    )
    if x == "file":
        keys = []  # Nothing is joined there.
    along_d = [key for key in keys if key in _CURVE_KEYS or _follows(family, key, "d")]
    if x == "d" and (noise := swept_key(family)) in keys:
        along_d += [key for key in keys if key == noise or _follows(family, key, noise)]
    curve_keys = [key for key in keys if key in along_d]
    # Only along the distance may the shot's length change, and then in proportion.
    curve_namers = [_namer(family, key, "d" if x == "d" else "") for key in curve_keys]
    panel_namers = [_namer(family, key, x) for key in keys if key not in curve_keys]

    result = []
    for title, members in grouped(family, lambda point: _label(panel_namers, point)).items():
        in_order = sorted(
            members, key=lambda point: sort_key(tuple(point.metadata.get(key) for key in curve_keys))
        )
        curves: dict[str, list[Point]] = defaultdict(list)
        for point in in_order:
            curves[_label(curve_namers, point, point.decoder)].append(point)
        result.append(Panel(title, x, dict(curves)))
    return result


def across_distances(panel: Panel) -> dict[str, list[Point]]:
    """A panel's points by decoder and kind of shot: those whose curves should cross at one threshold."""
    points = [point for curve in panel.curves.values() for point in curve]
    namers = [_namer(points, key, "d") for key in _CURVE_KEYS[1:]]
    return grouped(points, lambda point: _label(namers, point, point.decoder))
