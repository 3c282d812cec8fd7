"""The points of sweeps' results."""

import json
import math
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import Any, TypeGuard, TypeVar

import sinter

from seamgrid import _core
from seamgrid._history import Era, History

K = TypeVar("K")

Z_95 = 1.959964
MOST_COUNTED_OBSERVABLES = 256  # Rows have each one's errors up to this many.
# The decoders of results in format version 1, which guessed how many rounds a Stim file's shot has.
_FIRST_RELEASE = ("seamgrid-plain", "seamgrid-correlated")
# It ends the decoder of an estimate by method 1, which may be far too low and so gets a curve of its own.
EARLIER_SPLITTING = " (splitting of 0.3.0)"
UNCHECKED_ROUNDS = "unchecked_rounds"
# These say where a point came from, and are no setting of the experiment.
_ORIGIN_KEYS = ("user", "file", "noise_id", "decoding_id", "observables")


def is_number(value: object) -> TypeGuard[float]:
    """Of a size that can be fitted and plotted, so neither infinite nor NaN."""
    return isinstance(value, int | float) and not isinstance(value, bool) and abs(value) < 1e300


def version_of(decoder: str) -> int:
    """Of a rule's name. 0 for another decoder's, and for that of a point that is superseded."""
    named = re.fullmatch("seamgrid-[a-z]+-([0-9])", decoder)
    return int(named[1]) if named else 0


def _count(value: object) -> int | None:
    return value if isinstance(value, int) and 0 <= value < 2**63 else None


def _masks(row: sinter.TaskStats) -> dict[str, int]:
    """The errors that sinter counted with `count_observable_error_combos`, by a mark for each observable."""
    found = ((re.fullmatch("obs_mistake_mask=([E_]+)", key), n) for key, n in row.custom_counts.items())
    return {mask[1]: count for mask, count in found if mask}


def stated_observables(row: sinter.TaskStats) -> list[str]:
    """The key of `custom_counts` that `with_metadata` has added, if it has."""
    return [key for key in row.custom_counts if re.fullmatch("observables:[0-9]{1,9}", key)]


def with_metadata(row: sinter.TaskStats, metadata: Any) -> sinter.TaskStats:
    """A sweep's row under its task's own metadata. It still says if it has too many observables to list."""
    observables = _count((row.json_metadata if row.shots else {}).get("observables")) or 0
    stated = {f"observables:{observables}": row.shots} if observables > MOST_COUNTED_OBSERVABLES else {}
    return replace(row, json_metadata=metadata, custom_counts=row.custom_counts + Counter(stated))


def _by_mask(row: sinter.TaskStats) -> dict[str, int]:
    """Each observable's errors, if the row's masks cover all of them."""
    errors, masks = Counter[str](), _masks(row)
    for mask, count in masks.items():
        errors.update({f"L{i}": count for i, mark in enumerate(mask) if mark == "E"})
    return dict(+errors) if sum(masks.values()) == row.errors else {}


@dataclass(frozen=True)
class Interval:
    """A value with its 95% confidence interval."""

    value: float
    low: float
    high: float


@dataclass(frozen=True)
class Runs:
    """Independent estimates of one rate per shot, by splitting."""

    count: int
    total: float
    norm: float  # The root of the sum of their squares.

    def __add__(self, other: "Runs") -> "Runs":
        return Runs(self.count + other.count, self.total + other.total, math.hypot(self.norm, other.norm))


@dataclass(frozen=True, eq=False)
class Point:
    decoder: str
    metadata: dict[str, Any]
    shots: int  # Without those that were discarded.
    errors: int
    observable_errors: dict[str, int] = field(default_factory=dict)
    # C12 and E12 are the correct and the wrong shots in the bin that starts at a gap of 12.
    gap_counts: dict[str, int] = field(default_factory=dict)
    strong_id: str = ""
    stands_beside_files: bool = False  # It is another program's row of a file that a sweep has run.
    runs: Runs | None = None  # If its rate is estimated. It then has no shots.
    discards: int = 0
    experiment: str = ""  # All that a file's `strong_id` covers but its metadata, if that is known.
    observables_beside: int = 0  # The most that its masks, or other rows of its settings, show.
    may_hide_observables: bool = False  # Its row is of a program that doesn't say if there are several.
    history: History = field(default_factory=History)

    @staticmethod
    def from_row(row: sinter.TaskStats) -> "Point":
        given = row.json_metadata if isinstance(row.json_metadata, dict) else {}
        metadata = {
            key: json.dumps(value) if isinstance(value, list | dict) else value
            for key, value in given.items()
            if value is not None
        }
        for key in stated_observables(row):
            metadata["observables"] = int(key.partition(":")[2])
        decoder = row.decoder
        if decoder in _FIRST_RELEASE:
            decoder += " (first release)"
            if "file" in metadata:
                metadata.pop("rounds", None)
        by_observable, by_gap = (
            {key: count for key, count in row.custom_counts.items() if count and re.fullmatch(pattern, key)}
            for pattern in (r"L\d+", "[CE](0|[1-9][0-9]*)")
        )
        return Point(
            decoder,
            metadata,
            row.shots - row.discards,
            row.errors,
            by_observable or _by_mask(row),
            by_gap,
            row.strong_id,
            discards=row.discards,
            observables_beside=max(map(len, _masks(row)), default=0),
            may_hide_observables=not any(key.startswith("run:") for key in row.custom_counts),
        )

    @staticmethod
    def from_estimate(stored: dict[str, Any]) -> "Point":
        """From tallies.json. How a rate was found is no setting, so it shares a curve with counted ones."""
        metadata = {key: value for key, value in stored["metadata"].items() if key != "estimator"}
        split = stored["split"]
        is_earlier = split["runs"] and split.get("method", 1) == 1
        decoder = stored["decoder"] + (EARLIER_SPLITTING if is_earlier else "")
        point = Point.from_row(sinter.TaskStats(stored["strong_id"], decoder, metadata))
        runs = Runs(int(split["runs"]), float(split["sum"]), float(split["norm"]))
        return replace(point, runs=runs, experiment=stored.get("experiment", ""))

    @property
    def estimator(self) -> str:
        return "splitting" if self.runs else "counting"

    @property
    def evidence(self) -> float:
        """Its errors, or for an estimate, as many as would give a count its precision."""
        rate = self.rate.per_shot
        if not self.runs or rate.low == 0:
            return self.errors
        return (2 * Z_95 / max(math.log(rate.high / rate.low), 1e-6)) ** 2

    @property
    def rounds(self) -> int | None:
        """Of a shot: 0 if it is endless, and None if nobody has said."""
        return _count(self.metadata.get("rounds"))

    @property
    def code_distance(self) -> float:
        """That of the observable. The built-in circuit's `d` is only one module's."""
        modules = re.fullmatch(r"(\d+)x(\d+)", str(self.metadata.get("modules")))
        across = int(modules[1 if self.metadata.get("basis") == "X" else 2]) if modules else 1
        is_file = "file" in self.metadata or self.history.is_of_file or self.stands_beside_files
        distance: float = self.metadata["d"] * (1 if is_file else across)
        return distance

    @property
    def is_a_sweeps_file(self) -> bool:
        return self.history.is_of_file or self.metadata.keys() >= {"file", "user"}

    @property
    def circuit(self) -> str:
        """Among points of equal settings, it is equal only for those that ran the same noise and model."""
        noise, _, length = str(self.metadata.get("noise_id", "")).partition("-")
        if noise and length:
            noise += str(self.metadata.get("decoding_id", "")) + self.experiment
            return noise if self.rounds is not None else f"{noise}-{length}"
        # An id without a length is from a release that gave some circuits other windows.
        return f"{noise}-" if noise and self.rounds is not None else self.strong_id

    @property
    def origin(self) -> str:
        """Words that tell it from a point of another circuit."""
        if "noise_id" in self.metadata and self.circuit != self.strong_id:
            return f"{self.metadata.get('file')} of noise_id {self.metadata['noise_id']}"
        return f"{self.metadata.get('file', 'the point')} of strong_id {self.strong_id:.16}"

    @property
    def observables(self) -> int:
        """0 if nothing shows them. A sweep's row names them if it has several."""
        if stated := _count(self.metadata.get("observables")):
            return min(stated, 4096)
        if self.observable_errors:
            return min(1 + max(int(key[1:]) for key in self.observable_errors), 4096)
        return 1 if self.is_a_sweeps else self.observables_beside or int(not self.may_hide_observables)

    @property
    def era(self) -> Era | None:
        """Which decoder counted a file's shots, where two releases gave different ones its name."""
        return self.history.era if "noise_id" in self.metadata and version_of(self.decoder) == 2 else None

    @property
    def is_a_sweeps(self) -> bool:
        """Whether it has the metadata that a sweep adds."""
        has_source = "noise_id" in self.metadata or self.metadata.keys() >= {"modules", "p_bulk", "p_seam"}
        return has_source and "user" in self.metadata

    def _rate_with(self, rounds: int | None) -> _core.ErrorRate:
        if runs := self.runs:
            return _core.split_rate(runs.count, runs.total, runs.norm, rounds, self.observables or 1)
        counts = list(self.observable_errors.values())
        return _core.error_rate(self.shots, self.errors, counts, rounds, self.observables)

    @cached_property
    def rate(self) -> _core.ErrorRate:
        return self._rate_with(self.rounds)

    @property
    def is_bounded_only(self) -> bool:
        """Its rate per round may lie anywhere in its interval, however many shots it has."""
        return self.rate.per_round_if_independent is not None

    @property
    def has_uncorrected_shots(self) -> bool:
        """Those that are left are then no fair sample."""
        return self.discards > 0 and self.is_a_sweeps and "postselected" not in self.metadata

    @property
    def flag(self) -> str:
        """Why it lacks a rate, if it does."""
        return "uncorrected shots" if self.has_uncorrected_shots else self.rate.flag

    def flips_per_shot(self) -> _core.Estimate | None:
        """In proportion to the logical flips in a shot, those that cancel included, if it is measured."""
        if self.flag:
            return None
        rate = self._rate_with(2**30)
        return rate.per_round_if_independent or rate.per_round

    def estimate(self, unit: str) -> Interval | None:
        """The rate per "shot" or "round", unless it says nothing. With no errors, only its `high` does."""
        if self.flag not in ("", "no errors") and (self.flag, unit) != ("saturated", "shot"):
            return None
        rate = self.rate.per_shot if unit == "shot" else self.rate.per_round
        return Interval(rate.value, rate.low, rate.high) if rate else None

    def has_only_a_range(self, unit: str) -> bool:
        """Whether the value of that `estimate` is a guess, which must not be shown."""
        return unit == "round" and self.rate.has_only_a_range_per_round

    def with_rounds_trusted(self) -> "Point":
        """A sweep gives `unchecked_rounds` in place of `rounds` that its file couldn't confirm."""
        renamed = {"rounds" if key == UNCHECKED_ROUNDS else key: each for key, each in self.metadata.items()}
        return replace(self, metadata=renamed)

    @cached_property
    def settings(self) -> dict[str, Any]:
        return {key: value for key, value in self.metadata.items() if key not in _ORIGIN_KEYS}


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
