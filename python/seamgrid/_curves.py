"""The curves that points form, and their labels."""

import math
import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, replace
from itertools import pairwise, product
from pathlib import PurePosixPath

from seamgrid._points import UNCHECKED_ROUNDS, Point, grouped, is_numeric, sort_key, values_of, version_of

ROUNDS_KEYS = ("rounds", UNCHECKED_ROUNDS)
# These tell the curves of one panel apart.
_CURVE_KEYS = ("d", *ROUNDS_KEYS, "core", "buffer")
# A sweep may add these to the metadata that another program has for the same circuit.
_SWEEPS_OWN_KEYS = (*_CURVE_KEYS[1:], "decoder_dem", "postselected")
_SIZE_KEYS = "[qn]|.*(qubit|gate|detector)(s|_count)"
_LENGTH_KEYS = "r|(n_?|num_|unchecked_)?(rounds|cycles)"

# Gives the words for a point's setting. It has several if it lies on several curves.
Namer = Callable[[Point], list[str]]


@dataclass(frozen=True)
class Panel:
    """Points that differ only along `x` and from curve to curve."""

    title: str
    x: str
    curves: dict[str, list[Point]]  # By label.


def _is_noise(key: str) -> bool:
    return bool(re.fullmatch(r"p|p_.*|.*(noise|error).*", key))


def _may_follow(key: str, leader: str) -> bool:
    """Distances that were run at different noise are different experiments."""
    return leader != "d" or not _is_noise(key)


def _go_together(points: Sequence[Point], key: str, leader: str) -> bool:
    """Whether each value of `leader` has a value of `key` of its own, and they rise or fall together."""
    steps = list(pairwise(sorted({(point.metadata[leader], point.metadata[key]) for point in points})))
    rises = {after[1] > before[1] for before, after in steps}
    return len(rises) == 1 and all(a != c and b != d for (a, b), (c, d) in steps)


def _is_chosen(points: Sequence[Point], key: str) -> bool:
    """Whether it is set apart from the distance: it is text, or most of its values have several distances."""
    if not is_numeric(points, key):
        return True
    by_value = grouped(points, lambda point: point.metadata[key]).values()
    return 2 * sum(len(values_of(alike, "d")) > 1 for alike in by_value) > len(by_value)


def _follows(points: Sequence[Point], key: str, leader: str) -> bool:
    """A count of qubits follows the distance even if it does so differently for each layout or basis."""
    if not (_may_follow(key, leader) and is_numeric(points, key) and is_numeric(points, leader)):
        return False
    if _go_together(points, key, leader):
        return True
    if leader != "d" or len(values_of(points, key)) == 1 or _is_chosen(points, key):
        return False
    chosen = [
        each
        for each in sorted({each for point in points for each in point.settings})
        if _is_chosen(points, each)
    ]
    parts = grouped(points, lambda point: tuple(point.metadata.get(each) for each in chosen)).values()
    varied = [part for part in parts if len(values_of(part, key)) > 1 or len(values_of(part, "d")) > 1]
    return bool(varied) and all(_go_together(part, key, "d") for part in varied)


def _span(points: Sequence[Point], key: str, leader: str) -> str:
    values = values_of(points, key)
    return f"{key} from {min(values)} to {max(values)}, with {leader}"


def _fewest_words(
    points: Sequence[Point], wordings: Sequence[Callable[[Point], str]], leader: str
) -> set[str]:
    """Few words that name every point between them, such as both "rounds = 3 d" and "rounds = 10"."""
    named: dict[str, set[tuple[str, object]]] = defaultdict(set)
    for wording, point in product(wordings, points):
        named[wording(point)].add((wordings[0](point), point.metadata.get(leader)))
    unnamed = set().union(*named.values())
    chosen = set()
    while unnamed:
        chosen.add(best := max(named, key=lambda words: len(named[words] & unnamed)))
        unnamed -= named[best]
    return chosen


def _line_through(lengths: Iterable[tuple[float, float]]) -> tuple[float, float] | None:
    """The a and b that give each distance d its length a d + b, if three distances or more show them.

    Any two lie on a line. And lengths that grow far faster than the distance would move the crossing.
    """
    pairs = sorted(set(lengths))
    if len(pairs) < 3 or len({d for d, _ in pairs}) < len(pairs):
        return None
    (least, shortest), (most, longest) = pairs[0], pairs[-1]
    a = (longest - shortest) / (most - least)
    b = shortest - a * least
    is_line = all(math.isclose(length, a * d + b) for d, length in pairs)
    return (a, b) if is_line and 0 < a * least <= 2 * shortest else None


def _by_line(
    points: Sequence[Point], key: str, wordings: Sequence[Callable[[Point], str]]
) -> dict[Point, str]:
    """Words such as "rounds = 3 d + 2", for the points that no other words join with another distance."""
    distances = defaultdict(set)
    for wording, point in product(wordings, points):
        distances[wording(point)].add(point.metadata["d"])
    lonely = [point for point in points if all(len(distances[wording(point)]) == 1 for wording in wordings)]
    if not (line := _line_through((point.metadata["d"], point.metadata[key]) for point in lonely)):
        return {}
    a, b = line
    return dict.fromkeys(lonely, f"{key} = {a:.6g} d {'-' if b < 0 else '+'} {abs(b):.6g}")


def _namer(points: Sequence[Point], key: str, leader: str) -> Namer:
    """Words a setting so that most points share the words: by itself, or in terms of `leader`."""

    def by_value(point: Point) -> str:
        return f"{key} = {point.metadata[key]}" if key in point.metadata else ""

    def by_ratio(point: Point) -> str:
        if key not in point.metadata:
            return ""
        return f"{key} = {point.metadata[key] / point.metadata[leader]:.6g} {leader}"

    wordings: list[Callable[[Point], str]] = [by_value]
    having = [point for point in points if key in point.metadata]  # Other decoders' rows may lack `rounds`.
    is_ratio = is_numeric(having, key) and is_numeric(having, leader) and 0 not in values_of(having, leader)
    if is_ratio and _may_follow(key, leader):
        wordings.append(by_ratio)
        if leader == "d" and key in ROUNDS_KEYS and (lined := _by_line(having, key, wordings)):
            wordings.append(lambda point: lined.get(point) or by_value(point))
    # Any two values rise or fall together, so with two only its name shows that a key follows.
    may_span = len(values_of(points, leader)) > 2 or (leader == "d" and re.fullmatch(_SIZE_KEYS, key))
    if key not in ROUNDS_KEYS and may_span and _follows(points, key, leader):
        span = _span(points, key, leader)
        wordings.append(lambda _: span)
    choices = [{wording(point) for point in points} for wording in wordings]
    chosen = min(*choices, _fewest_words(points, wordings, leader), key=len)
    return lambda point: sorted({wording(point) for wording in wordings} & chosen)


def _by_label(points: Iterable[Point], namers: Sequence[Namer]) -> dict[str, list[Point]]:
    labelled = defaultdict(list)
    for point in points:
        for words in product(*(namer(point) for namer in namers)):
            labelled[", ".join(filter(None, words))].append(point)
    return dict(labelled)


def _decoder(point: Point) -> list[str]:
    return [point.decoder]


def _families(points: Iterable[Point]) -> Iterable[list[Point]]:
    return grouped(points, lambda point: tuple(sorted(set(point.settings) - set(_CURVE_KEYS[1:])))).values()


def _most_observables(points: Iterable[Point]) -> Callable[[Point], int]:
    def setting(point: Point) -> frozenset[tuple[str, object]]:
        return frozenset(item for item in point.settings.items() if item[0] not in _SWEEPS_OWN_KEYS)

    most: dict[object, int] = defaultdict(int)
    for point in points:
        most[setting(point)] = max(most[setting(point)], point.observables)
    return lambda point: most[setting(point)]


def beside_each_other(points: Sequence[Point]) -> list[Point]:
    """Other programs' rows name no file or observables, so they go by ours. A file's `d` is the code's."""
    placed = []
    observables = _most_observables(points)
    for family in _families(points):
        has_only_files = {"file" in point.metadata for point in family if "user" in point.metadata} == {True}
        placed += [
            replace(point, stands_beside_files=has_only_files, observables_beside=observables(point))
            for point in family
        ]
    return placed


def _follow_the_distance(lengths: list[tuple[float, int]]) -> bool:
    """Whether they are one multiple of it, or a multiple of its half that is rounded up. They are sorted."""
    slope = lengths[-1][1] / lengths[-1][0]
    return all(math.isclose(length, slope * d) for d, length in lengths) or all(
        length == math.ceil(math.floor(2 * slope) * d / 2) for d, length in lengths
    )


def _measured_lengths(files: Sequence[Point]) -> dict[str, list[int]]:
    """Each file's length, by each unit in which runs have measured them all."""
    repeats = [point.history.repeats for point in files]
    steps = [point.history.steps for point in files]
    # A circuit that takes fresh qubits for each round measures each once, however long it is.
    known = {"rounds of measurements": repeats} if all(repeats) and set(repeats) != {1} else {}
    return known | ({"steps in time": steps} if all(steps) else {})


def _mixed_lengths(files: Sequence[Point], known: dict[str, list[int]]) -> str:
    """Words for their measured lengths, unless they have one, or a multiple of the distance."""
    has_distances = is_numeric(files, "d") and all(d > 0 for d in values_of(files, "d"))
    distances = [point.metadata["d"] if has_distances else 1 for point in files]
    comparable = dict(known)
    if len(known) == 2:  # Only files with readout noise leave a perfect last round out of their repeats.
        comparable["rounds of measurements"] = [
            step if count + 1 == step else count for count, step in zip(*known.values(), strict=True)
        ]
    if all(len(set(lengths)) <= 1 for lengths in comparable.values()):
        return ""
    by_unit = {unit: sorted(set(zip(distances, lengths, strict=True))) for unit, lengths in known.items()}
    has_one_each = all(
        len(set(zip(distances, lengths, strict=True))) == len(set(distances))
        for lengths in comparable.values()
    )
    if has_one_each and any(map(_follow_the_distance, by_unit.values())):
        return ""
    unit = next(unit for unit, lengths in known.items() if len(set(lengths)) > 1)
    return f"{unit} are " + ", ".join(f"{length} at d = {d}" for d, length in by_unit[unit][:6])


def _has_length_key(point: Point) -> bool:
    return any(re.fullmatch(_LENGTH_KEYS, key) and is_numeric([point], key) for key in point.settings)


def _mixed_length_key(points: Sequence[Point]) -> str:
    """A key that is named like a length, and rises with the distance but not in proportion."""
    for key in sorted({key for point in points if point.rounds is None for key in point.settings}):
        if re.fullmatch(_LENGTH_KEYS, key) and _follows(points, key, "d") and min(values_of(points, "d")) > 0:
            lengths = sorted({(point.metadata["d"], point.metadata[key]) for point in points})
            if not _follow_the_distance(lengths):
                return key
    return ""


def why_apart(points: Sequence[Point]) -> str:
    """Why these may be no one curve, though their settings and decoder agree, or ""."""
    if key := _mixed_length_key(points):
        return f"its `{key}` is neither one length nor a multiple of d: leave some out"
    files = [point for point in points if point.rounds is None and point.evidence and point.is_a_sweeps_file]
    known = _measured_lengths(files)
    if lengths := _mixed_lengths(files, known):
        return (
            f"its files' {lengths}, which is neither one length nor a multiple of d: state their rounds, or "
            "leave some out"
        )
    if len(files) > 1 and not known and not all(map(_has_length_key, files)):
        return (
            "nothing shows how long its files' shots are: state their rounds. Or, for circuits and for "
            "models with coordinates, run their workloads again, which keeps their counts, and give their "
            "directories"
        )
    if len(by_era := {point.era: point for point in points if point.era}) > 1:
        first, second, *_ = by_era.values()
        return (
            f"{first.origin} and {second.origin} may be from either side of release 0.3.0, which decodes "
            "some files better: give their directories, and if that isn't enough, run their workloads "
            "again, which keeps the counts that hold. If two files lack labels or share a chosen seed, and "
            "you know that one release counted both, join them with `sinter combine A.csv B.csv > both.csv`"
        )
    return ""


def _under_newest_rules(family: list[Point]) -> list[Point]:
    """A version of a rule may change only a family's larger models. It then gives the others' counts too."""
    versions = defaultdict(set)
    for point in family:
        versions[point.decoder[:-1]].add(version_of(point.decoder))

    def renamed(point: Point) -> Point:
        rule, own = point.decoder[:-1], version_of(point.decoder)
        newer = [version for version in versions[rule] if 0 < own < version <= point.history.holds_to]
        return replace(point, decoder=f"{rule}{max(newer)}") if newer else point

    return [renamed(point) for point in family]


def rivals(points: Iterable[Point]) -> list[list[Point]]:
    """Groups of points that have one decoder and the same settings, but different circuits."""
    alike = grouped(points, lambda point: (point.decoder, *sorted(point.settings.items()))).values()
    # A built-in circuit goes by its `strong_id`, which differs between its count and its estimate.
    comparable = [
        part
        for group in alike
        for part in grouped(group, lambda point: bool(point.runs) and "file" not in point.metadata).values()
    ]
    return [group for group in comparable if len({point.circuit for point in group}) > 1]


def _with_sets_of_files(family: list[Point]) -> list[Point]:
    """Gives files a setting by their folder or their name, if nothing else tells their circuits apart."""
    if not is_numeric(family, "d") or not rivals(family):
        return family

    def with_set(name: Callable[[str], str]) -> list[Point]:
        return [
            replace(point, metadata={**point.metadata, "files": name(str(point.metadata["file"]))})
            if "file" in point.metadata
            else point
            for point in family
        ]

    by_folder = with_set(lambda file: str(PurePosixPath(file).with_name("*")))
    by_name = with_set(lambda file: re.sub(r"\d+(\.\d+)?(e-?\d+)?", "*", file))
    return min(
        family, by_folder, by_name, key=lambda each: (len(rivals(each)), len(values_of(each, "files")))
    )


def families(points: Iterable[Point]) -> list[list[Point]]:
    """Points whose settings have the same keys, and so can share axes."""
    return [_with_sets_of_files(_under_newest_rules(family)) for family in _families(points)]


def swept_key(family: Sequence[Point]) -> str:
    """What the family varies most: the noise if it does, or else the distance, or else the file."""
    keys = sorted({key for point in family for key in point.settings if is_numeric(family, key)})
    noises = [key for key in keys if key not in _CURVE_KEYS]
    # A key that only follows the distance, such as a count of qubits, is no noise.
    free = [key for key in noises if not _follows(family, key, "d")]
    most_varied = sorted(free, key=lambda key: (-len(values_of(family, key)), not _is_noise(key)))
    candidates = [key for key in (*most_varied[:1], "d", *ROUNDS_KEYS) if key in keys]
    varied = [key for key in candidates if len(values_of(family, key)) > 1]
    if any("file" in point.metadata for point in family) and set(varied) <= set(ROUNDS_KEYS):
        return "file"
    return next(iter(varied or candidates), "decoder")


def panels(family: Sequence[Point], x: str) -> list[Panel]:
    """Splits a family by every setting but `x`. A curve never joins decoders, or kinds of shot length."""
    keys = sorted(
        {key for point in family for key in point.settings} - {x}, key=lambda key: (key != "d", key)
    )
    if x == "file":  # Nothing is joined there, so only one file's points must be told apart.
        by_file = grouped(family, lambda point: point.metadata.get("file")).values()
        keys = [key for key in keys if any(len(values_of(alike, key)) > 1 for alike in by_file)]
    along_d = [key for key in keys if x == "file" or key in _CURVE_KEYS or _follows(family, key, "d")]
    if x == "d" and (noise := swept_key(family)) in keys:
        along_d += [key for key in keys if key == noise or _follows(family, key, noise)]
    curve_keys = [key for key in keys if key in along_d]
    # Only along the distance may the shot's length change, and then along a line.
    leader = "d" if x == "d" else ""
    shared = {
        key: _namer(family, key, leader)
        for key in curve_keys
        if key in _CURVE_KEYS or not _follows(family, key, "d")
    }
    panel_namers = [_namer(family, key, x) for key in keys if key not in curve_keys]

    result = []
    for title, members in sorted(_by_label(family, panel_namers).items()):
        in_order = sorted(
            members, key=lambda point: sort_key(tuple(point.metadata.get(key) for key in curve_keys))
        )
        curve_namers = [shared.get(key) or _namer(members, key, leader) for key in curve_keys]
        result.append(Panel(title, x, _by_label(in_order, [*curve_namers, _decoder])))
    return result


def across_distances(panel: Panel) -> dict[str, list[Point]]:
    """A panel's points by decoder and kind of shot: those whose curves should cross at one threshold."""
    points = [point for curve in panel.curves.values() for point in curve]
    namers = [_namer(points, key, "d") for key in _CURVE_KEYS[1:]]
    others = sorted({key for point in points for key in point.settings} - {*_CURVE_KEYS, panel.x})
    spans = ", ".join(_span(points, key, "d") for key in others if _follows(points, key, "d"))
    return dict(sorted(_by_label(points, [*namers, lambda _: [spans], _decoder]).items()))
