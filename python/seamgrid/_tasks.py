"""Turns sinter's tasks into a workload and its files."""

import hashlib
import json
import os
import re
from collections import Counter
from collections.abc import Container, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cached_property
from itertools import count
from pathlib import Path
from typing import Any

import numpy as np
import sinter
import stim
from numpy.typing import NDArray

from seamgrid import _core
from seamgrid._core import DEFAULT_RULE, RULE_VERSION, RULES, Error
from seamgrid._exact_text import exact_text
from seamgrid._kept_tasks import WORKLOAD, KeptTasks
from seamgrid._program import run_program

# Tasks, or a workload's file.
Work = Iterable[sinter.Task] | str | os.PathLike[str]


@dataclass(frozen=True)
class Entry:
    """A task under one rule. No two entries have one point."""

    origin: str  # What the caller knows the task as.
    experiment: "_Experiment"
    decoder: str | None  # The task's own.
    keys: dict[str, Any]  # Of its table in the workload.

    @property
    def metadata(self) -> Any:
        return json.loads(self.experiment.metadata)

    @property
    def is_estimated(self) -> bool:
        return str(self.keys.get("estimator")).lower() == "splitting"

    @property
    def is_run(self) -> bool:
        """The workload leaves out a task that asks for no shots."""
        return 0 not in (self.keys["max_shots"], self.keys["max_errors"])

    @property
    def table(self) -> str:
        values = (f"{key} = {_toml(value)}\n" for key, value in self.keys.items() if value is not None)
        return "[[streams]]\n" + "".join(values)


@dataclass(frozen=True)
class Workload:
    file: Path
    entries: list[Entry]  # In the tasks' order. Empty for a user's own workload.
    # By the name of each file that was written: what the caller knows it as.
    origins: dict[str, str] = field(default_factory=dict)

    def run(self, *command: str, **flags: Any) -> str:
        try:
            return run_program(*command, self.file, **flags)
        except Error as error:
            message = str(error)
        for name, origin in sorted(self.origins.items(), reverse=True):  # A name may begin a longer one.
            message = message.replace(str(self.file.with_name(name)), origin)
        raise Error(message)


_NOTE = "# Tasks: "


def note_tasks(workload: Workload, decoders: list[str]) -> None:
    """Adds a comment with all that their results need, for whoever opens their job again."""
    entries = [[each.origin, each.experiment.metadata, each.decoder, each.keys] for each in workload.entries]
    with workload.file.open("a") as file:
        print(_NOTE + json.dumps({"entries": entries, "decoders": decoders}, default=_plain), file=file)


def noted_tasks(workload: str) -> tuple[list[Entry], list[str]]:
    """The entries, without their files, and the decoders. Empty if the text has no such comment."""
    _, has_note, text = workload.rpartition(f"\n{_NOTE}")
    note = json.loads(text) if has_note else {"entries": [], "decoders": []}
    entries = []
    for origin, metadata, decoder, keys in note["entries"]:
        detectors, observables = (
            tuple(keys[f"postselected_{each}"] or ()) for each in ("detectors", "observables")
        )
        entries.append(
            Entry(origin, _Experiment("", b"", None, detectors, observables, metadata), decoder, keys)
        )
    return entries, note["decoders"]


def rule_of(decoder: str) -> str | None:
    """Of a name such as "plain" or "seamgrid-plain-2". A later version is that of a model's own method."""
    named = re.fullmatch(rf"(?:seamgrid-)?({'|'.join(RULES)})(?:-([0-9]))?", decoder.lower())
    return named[1] if named and int(named[2] or RULE_VERSION) in (RULE_VERSION, 4, 6, 8) else None


def _toml(value: object) -> str:
    """Raises ValueError for what TOML lacks."""
    if isinstance(value, dict):
        return "{" + ", ".join(f"{_toml(key)} = {_toml(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(_toml, value)) + "]"
    if value is None or (isinstance(value, int) and abs(value) >= 2**63):
        raise ValueError(f"a workload can't hold {value}")
    return json.dumps(value, ensure_ascii=False, allow_nan=False, default=_plain).replace("\x7f", r"\u007f")


def _plain(value: object) -> object:
    if not isinstance(value, np.generic | np.ndarray):
        raise Error(f"{value!r} isn't JSON")
    return value.tolist()


def _labels(metadata: object) -> dict[str, Any]:
    """The part of a task's metadata that a sweep's files can show."""
    labels: dict[str, Any] = {}
    for key, value in metadata.items() if isinstance(metadata, dict) else ():
        try:
            _toml(value)
            _core.check_metadata(json.dumps({key: value}))
        except (ValueError, Error):
            continue
        if key != "rounds" or (type(value) is int and value > 0):
            labels[key] = value
    while True:
        with suppress(Error):
            _core.check_metadata(json.dumps(labels))
            return labels
        # They are too long together, so the longest go.
        kept = sorted(labels, key=lambda key: len(json.dumps([key, labels[key]])))[: len(labels) * 7 // 8]
        labels = {key: labels[key] for key in sorted(kept)}


def _set_bits(mask: NDArray[np.uint8] | None) -> list[int]:
    return (
        [] if mask is None else [int(bit) for bit in np.flatnonzero(np.unpackbits(mask, bitorder="little"))]
    )


def _postselected(task: sinter.Task, text: bytes) -> tuple[tuple[int, ...], tuple[int, ...]]:
    """Its detectors and its observables. The spare bits of a mask's last byte mean nothing."""
    detectors, observables = _set_bits(task.postselection_mask), _set_bits(task.postselected_observables_mask)
    if not (detectors or observables):
        return (), ()
    try:
        circuit = stim.Circuit(text.decode("utf-8-sig"))
    except ValueError as error:
        raise Error(f"{task.circuit_path}: {error}") from None

    def without_spare(bits: list[int], count: int) -> tuple[int, ...]:
        return tuple(bit for bit in bits if not count <= bit < count + -count % 8)

    return without_spare(detectors, circuit.num_detectors), without_spare(
        observables, circuit.num_observables
    )


@dataclass(frozen=True)
class _Experiment:
    """All of a task but its decoder and its stop rules."""

    name: str
    circuit: bytes
    dem: str | None
    detectors: tuple[int, ...]
    observables: tuple[int, ...]
    metadata: str

    @staticmethod
    def of(task: sinter.Task) -> "_Experiment":
        if not isinstance(task, sinter.Task):
            raise Error(f"got a {type(task).__name__}; expected sinter.Task(circuit=...)")
        is_file = task.circuit is None
        circuit = task.circuit_path.read_bytes() if is_file else exact_text(task.circuit).encode()
        return _Experiment(
            task.circuit_path.name if is_file else "",
            circuit,
            None if task.detector_error_model is None else str(task.detector_error_model),
            *_postselected(task, circuit),
            json.dumps(task.json_metadata, sort_keys=True, default=_plain),
        )

    @cached_property
    def own_name(self) -> str:
        """Stored points go by it, and so by the names of this class and its fields."""
        return hashlib.sha256(repr(self).encode()).hexdigest()[:16] + ".stim"


def _rules_and_limits(
    task: sinter.Task, experiment: _Experiment, decoders: list[str], keys: dict[str, Any]
) -> Iterator[dict[str, Any]]:
    """For each of the task's points."""
    entry = dict(keys)
    for key in ("max_shots", "max_errors"):
        limits = [
            limit for limit in (keys.get(key), getattr(task.collection_options, key)) if limit is not None
        ]
        entry[key] = int(min(limits)) if limits else None
    names = decoders if task.decoder is None else [task.decoder]
    for name in names:
        if rule_of(name) is None:
            raise Error(
                f"the decoder {name!r} is none of Seamgrid's rules: {', '.join(RULES)}. Only `collect` takes "
                "others, in `decoders` beside one of those"
            )
    rules = [rule_of(name) for name in names] or [DEFAULT_RULE]
    if keys.get("estimator") == "splitting" or experiment.observables:
        yield from (entry | {"rule": rule} for rule in dict.fromkeys(rules))
    else:
        yield entry | {"rule": rules[0], "compare_with": rules[1:] or None}


def _names_for(experiment: _Experiment, earlier: Container[str], *, has_namesake: bool) -> Iterator[str]:
    """Those that the results may give its file, the best first. A point's id and noise depend on it."""
    names = [experiment.own_name]
    if experiment.name and experiment.name.isprintable() and (experiment.name in earlier or not has_namesake):
        names.insert(has_namesake, experiment.name)
    yield from sorted(names, key=lambda name: name not in earlier)
    # A task that is given again gets shots of its own, so that the results can be added up.
    yield from (f"{repeat}-{experiment.own_name}" for repeat in count(1))


def _check_that_it_stops(entry: dict[str, Any], origin: str) -> None:
    counts = [] if entry.get("estimator") == "splitting" else ["max_shots", "max_errors"]
    rules = [*counts, "max_relative_error"]
    if all(entry.get(rule) is None for rule in rules):
        raise Error(f"{origin} would never stop; give {', '.join(rules)} or seconds")


def names_in(decoders: Iterable[str] | None) -> list[str]:
    return [decoders] if isinstance(decoders, str) else list(decoders or ())


def listed(work: Work) -> list[sinter.Task] | Path:
    if isinstance(work, str | os.PathLike):
        return Path(work)
    return [work] if isinstance(work, sinter.Task) else list(work)


def write_workload(
    work: Work,
    folder: Path,
    decoders: Iterable[str] | None,
    seconds: float | None,
    out: Path | None = None,
    workload_name: str | None = None,
    earlier: Iterable[Entry] = (),
    **keys: Any,
) -> Workload:
    """`keys` are those of a workload's entry, or None.

    Tasks keep the points that they have in `out`, or among a job's `earlier` entries.
    """
    names = names_in(decoders)
    tasks = listed(work)
    if isinstance(tasks, Path):
        if workload_name is not None:
            raise Error("name is for tasks; a workload has its own")
        if given := [key for key, value in {**keys, "decoders": names or None}.items() if value is not None]:
            raise Error(f"{given[0]} is for tasks; a workload's entries have their own")
        return Workload(tasks.absolute(), [])
    if not tasks:
        raise Error("there are no tasks")
    experiments = [_Experiment.of(task) for task in tasks]
    uses = Counter(experiment.name for experiment in set(experiments))
    workload = Workload(folder / WORKLOAD, [])
    kept = KeptTasks(out)
    had_names = {(each.keys["circuit"], each.keys["rule"], each.keys["file_label"]) for each in earlier}
    taken: set[object] = set()
    for place, (task, experiment) in enumerate(zip(tasks, experiments, strict=True)):
        origin = f"tasks[{place}]"
        workload.origins[experiment.own_name] = origin
        (folder / experiment.own_name).write_bytes(experiment.circuit)
        dem = None
        if experiment.dem is not None:
            dem = f"{experiment.own_name}.dem"
            workload.origins[dem] = f"{origin}.detector_error_model"
            (folder / dem).write_text(experiment.dem, encoding="utf-8")
        for table in _rules_and_limits(task, experiment, names, keys):
            if seconds is None:
                _check_that_it_stops(table, origin)
            source = {
                "circuit": experiment.own_name,
                "metadata": _labels(json.loads(experiment.metadata)),
                "postselected_detectors": list(experiment.detectors) or None,
                "postselected_observables": list(experiment.observables) or None,
                "decoder_dem": dem,
            }
            points = kept.points_of(table | source, folder)
            own = experiment.own_name
            had = [
                label or own for label in (None, experiment.name) if (own, table["rule"], label) in had_names
            ]
            for name in _names_for(experiment, [*points, *had], has_namesake=uses[experiment.name] > 1):
                if (point := points.get(name, (experiment, table["rule"], name))) not in taken:
                    break
            taken.add(point)
            source["file_label"] = None if name == experiment.own_name else name
            workload.entries.append(Entry(origin, experiment, task.decoder, table | source))
    tables = [entry.table for entry in workload.entries if entry.is_run]
    heading = [] if workload_name is None else [f"name = {_toml(workload_name)}\n"]
    workload.file.write_text("\n".join([*heading, *tables]) + "\n", encoding="utf-8")
    return workload
