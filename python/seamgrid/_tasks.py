"""Turns sinter's tasks into a workload and its files."""

import copy
import hashlib
import json
import os
import re
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np
import sinter
from numpy.typing import NDArray

from seamgrid import _core
from seamgrid._core import RULE_VERSION, RULES, Error
from seamgrid._exact_text import exact_text
from seamgrid._program import run_program

# Tasks, or a workload's file.
Work = Iterable[sinter.Task] | str | os.PathLike[str]


@dataclass(frozen=True)
class Workload:
    file: Path
    # By the name of each task's circuit, in the tasks' order. Empty for a user's own workload.
    metadata: dict[str, Any]
    # By the same, for the tasks that name no decoder: the task with that file, and its entry as a workload.
    open_tasks: dict[str, tuple[sinter.Task, str]] = field(default_factory=dict)
    # By the name of each file that was written: what the caller knows it as.
    origins: dict[str, str] = field(default_factory=dict)

    def run(self, command: str, **flags: Any) -> str:
        try:
            return run_program(command, self.file, **flags)
        except Error as error:
            message = str(error)
        for name, origin in sorted(self.origins.items(), reverse=True):  # A name may begin a longer one.
            message = message.replace(str(self.file.with_name(name)), origin)
        raise Error(message)


def rule_of(decoder: str) -> str | None:
    """Of a name such as "plain" or "seamgrid-plain-2"."""
    named = re.fullmatch(rf"(?:seamgrid-)?({'|'.join(RULES)})(?:-{RULE_VERSION})?", decoder.lower())
    return named[1] if named else None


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
    labels = {}
    for key, value in metadata.items() if isinstance(metadata, dict) else ():
        try:
            _toml(value)
            _core.check_metadata(json.dumps({key: value}))
        except (ValueError, Error):
            continue
        if key != "rounds" or (type(value) is int and value > 0):
            labels[key] = value
    return labels


def _set_bits(mask: NDArray[np.uint8] | None) -> list[int]:
    return (
        [] if mask is None else [int(bit) for bit in np.flatnonzero(np.unpackbits(mask, bitorder="little"))]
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
        return _Experiment(
            task.circuit_path.name if is_file else "",
            task.circuit_path.read_bytes() if is_file else exact_text(task.circuit).encode(),
            None if task.detector_error_model is None else str(task.detector_error_model),
            tuple(_set_bits(task.postselection_mask)),
            tuple(_set_bits(task.postselected_observables_mask)),
            json.dumps(task.json_metadata, sort_keys=True, default=_plain),
        )

    @property
    def own_name(self) -> str:
        return hashlib.sha256(repr(self).encode()).hexdigest()[:16] + ".stim"


def _entry(task: sinter.Task, decoders: list[str], keys: dict[str, Any]) -> dict[str, Any]:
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
    rules = [rule_of(name) for name in names]
    if keys.get("estimator") == "splitting" or _set_bits(task.postselected_observables_mask):
        return entry | {"rule": rules or None}
    return entry | {"rule": rules[:1] or None, "compare_with": rules[1:] or None}


def _check_that_it_stops(entry: dict[str, Any], origin: str) -> None:
    counts = [] if entry.get("estimator") == "splitting" else ["max_shots", "max_errors"]
    rules = [*counts, "max_relative_error"]
    if all(entry.get(rule) is None for rule in rules):
        raise Error(f"{origin} would never stop; give {', '.join(rules)} or seconds")


def write_workload(
    work: Work, folder: Path, decoders: Iterable[str] | None, seconds: float | None, **keys: Any
) -> Workload:
    """`keys` are those of a workload's entry, or None."""
    names = [decoders] if isinstance(decoders, str) else list(decoders or ())
    if isinstance(work, str | os.PathLike):
        if given := [key for key, value in {**keys, "decoders": names or None}.items() if value is not None]:
            raise Error(f"{given[0]} is for tasks; a workload's entries have their own")
        return Workload(Path(work).absolute(), {})
    tasks: list[sinter.Task] = [work] if isinstance(work, sinter.Task) else list(work)
    if not tasks:
        raise Error("there are no tasks")
    experiments = [_Experiment.of(task) for task in tasks]
    uses = Counter(experiment.name for experiment in set(experiments))
    workload = Workload(folder / "tasks.toml", {})
    lines: list[str] = []
    for task, experiment in zip(tasks, experiments, strict=True):
        # A point's noise depends on its file's name, so a file keeps the one that a workload would give it.
        is_named = experiment.name and experiment.name.isprintable() and uses[experiment.name] == 1
        name = experiment.name if is_named else experiment.own_name
        workload.metadata[name] = json.loads(experiment.metadata)
        workload.origins[name] = f"tasks[{len(lines)}]"
        (folder / name).write_bytes(experiment.circuit)
        entry: dict[str, Any] = _entry(task, names, keys) | {
            "circuit": name,
            "metadata": _labels(workload.metadata[name]),
            "postselected_detectors": list(experiment.detectors) or None,
            "postselected_observables": list(experiment.observables) or None,
        }
        if seconds is None:
            _check_that_it_stops(entry, workload.origins[name])
        if experiment.dem is not None:
            entry["decoder_dem"] = f"{experiment.own_name}.dem"
            workload.origins[entry["decoder_dem"]] = f"tasks[{len(lines)}].detector_error_model"
            (folder / entry["decoder_dem"]).write_text(experiment.dem, encoding="utf-8")
        values = (f"{key} = {_toml(value)}\n" for key, value in entry.items() if value is not None)
        lines.append("[[streams]]\n" + "".join(values))
        if task.decoder is None:
            on_file = copy.copy(task)
            on_file.circuit, on_file.circuit_path = None, folder / name
            workload.open_tasks[name] = (on_file, lines[-1])
    workload.file.write_text("\n".join(lines) + "\n", encoding="utf-8")
    return workload
