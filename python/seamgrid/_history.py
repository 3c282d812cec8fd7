"""What a source's runs and labels show of each point, beyond its metadata."""

import re
from collections import Counter, defaultdict
from collections.abc import Container, Iterable, Mapping
from dataclasses import dataclass
from typing import Any

import sinter

# Releases, by their minor numbers. This one first matched Floquet codes, under the name of the old rule.
MATCHING_RELEASE = 3
# From this one on, a row's decoder has the version that last changed its counts.
NAMING_RELEASE = 4
_RULES_OF_RELEASE = {MATCHING_RELEASE - 1: 2, MATCHING_RELEASE: 4, NAMING_RELEASE: 6}
_LEAST_FRESH_SEED = 2**32
_LENGTH = re.compile("length:(.*):([0-9]{1,20}):([0-9]{1,20})(?::v([0-9]))?")


@dataclass(frozen=True)
class Era:
    """Points of equal eras were all counted before `MATCHING_RELEASE`, or all by that release."""

    release: int = 0  # 0 if it isn't known.
    origins: frozenset[str] = frozenset()  # If it isn't: as in `History`.


@dataclass(frozen=True)
class History:
    releases: frozenset[int] = frozenset()  # That have run it. Unknown later runs count as 0.3.0's.
    holds_to: int = 0  # The newest version of the rules that is known to give its counts.
    repeats: int = 0  # These two measure a file's length, as in run.json. 0 if unknown.
    steps: int = 0
    # Where its shots are from, if either release may have counted them: a first run whose seed was drawn
    # afresh, since shots from before 0.3.0 get that label too, or else the file that has the row.
    origins: frozenset[str] = frozenset()
    is_of_file: bool = False  # Its row says so. A row from `collect` has only its task's metadata.

    def __or__(self, other: "History") -> "History":
        return History(
            self.releases | other.releases,
            max(self.holds_to, other.holds_to),
            self.repeats or other.repeats,
            self.steps or other.steps,
            self.origins | other.origins,
            self.is_of_file or other.is_of_file,
        )

    @property
    def era(self) -> Era | None:
        """None if releases on both sides of the change gave it one id, or a later one kept its name."""
        if NAMING_RELEASE in self.releases or len(self.releases) > 1:
            return None
        if self.releases:
            return Era(min(self.releases))
        return Era(origins=self.origins) if self.origins else None


def _of_release(release: int) -> History:
    return History(frozenset({release}), _RULES_OF_RELEASE[release])


def _of_run(record: Mapping[str, Any]) -> History:
    versions = record.get("versions", {})
    is_early = versions.get("seamgrid", "").startswith(("0.1.", "0.2."))
    release = NAMING_RELEASE if "entries" in record else MATCHING_RELEASE - is_early
    return _of_release(release) | History(holds_to=versions.get("newest_rule", 0))


def stated_by(row: sinter.TaskStats) -> History | None:
    """A file's row repeats its entry in run.json. That holds only under the name that the row had then."""
    for key in row.custom_counts:
        if (stated := _LENGTH.fullmatch(key)) and stated[1] == row.decoder:
            return _of_release(NAMING_RELEASE) | History(
                holds_to=int(stated[4] or 0), repeats=int(stated[2]), steps=int(stated[3]), is_of_file=True
            )
    return None


def stating(row: sinter.TaskStats, history: History | None) -> sinter.TaskStats:
    """Adds the count for `stated_by`, unless an earlier release may have named a rule that it compares."""
    if not history or history.releases != {NAMING_RELEASE}:
        return row
    key = f"length:{row.decoder}:{history.repeats}:{history.steps}"
    key += f":v{history.holds_to}" if history.holds_to > _RULES_OF_RELEASE[NAMING_RELEASE] else ""
    return row.with_edits(custom_counts=row.custom_counts | Counter({key: row.shots}))


def histories(
    source: str,
    records: Iterable[Mapping[str, Any]],
    rows: Iterable[tuple[str, int, set[str], History | None]],
    own: Mapping[str, Container[str]],
) -> dict[str, History]:
    """By `strong_id`. `records` are run.json's, and `own` has the runs of those that counted each point.

    A row is its id, its version, its labels' runs and what is `stated_by` it.
    """
    found: dict[str, History] = defaultdict(History)
    of_run = {}
    for record in records:
        run = of_run[f"{record['seed']}.{record['run']}"] = _of_run(record)
        for entry in record.get("entries", ()):
            found[entry["strong_id"]] |= run | History(
                repeats=entry.get("repeats", 0), steps=entry.get("steps", 0)
            )
    by_run = defaultdict(set)
    for strong_id, version, labels, stated in rows:
        if stated:
            found[strong_id] |= stated
        if not labels:
            # Releases before 0.3.0 wrote no labels, and `sinter combine` can strip those of later ones.
            found[strong_id] |= History(origins=frozenset({source}))
        for label in labels:
            by_run[label].add((version, strong_id))
    for label, points in by_run.items():
        # One release counted all of a run's points. But users choose the same seeds again.
        seed, _, number = label.partition(".")
        is_one_run = seed.isdecimal() and int(seed[:20]) >= _LEAST_FRESH_SEED
        holds_to = max(points)[0] if is_one_run else 0
        if number.isdecimal() and number != "1":
            unknown = History(frozenset({MATCHING_RELEASE}), holds_to)
        else:
            unknown = History(
                holds_to=holds_to, origins=frozenset({label if is_one_run else f"{label} {source}"})
            )
        for _, strong_id in points:
            found[strong_id] |= of_run.get(label, unknown) if label in own.get(strong_id, ()) else unknown
    return found
