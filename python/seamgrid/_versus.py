"""Other decoders on the very shots that a sweep has counted. As a program, it is one worker."""

import os
import pickle
import re
import resource
import subprocess
import sys
import warnings
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field, replace
from itertools import pairwise, product
from pathlib import Path

import numpy as np
import sinter
import stim
from numpy.typing import NDArray

from seamgrid.__main__ import PROGRAM, environment
from seamgrid._core import Error, usable_cores, usable_memory
from seamgrid._points import MOST_COUNTED_OBSERVABLES
from seamgrid._tasks import Entry, rule_of
from seamgrid.circuits import error_model
from seamgrid.decoder import _choose_rule
from seamgrid.sinter import SinterDecoder, _UnderFormerName

_BATCH_BYTES = 1 << 22
# A worker takes about this long to start, so each gets shots that took the sweep at least as long.
_LEAST_SECONDS = 0.5
# The first worker takes this many shots alone, to show how much memory each needs for its models.
_TRIAL_SHOTS = 16
_BYTES_FOR_BATCHES = 16 * _BATCH_BYTES  # What full batches add to that: a decoder may unpack their bits.
_SHARE_OF_MEMORY = 0.5  # For all workers. The rest is for the caller, and others in its container.
_CANT_LOAD = 97  # A worker's exit status.

_Decoders = Mapping[str, sinter.Decoder]


def other_decoders(
    names: list[str], tasks_own: Iterable[str], custom: _Decoders
) -> dict[str, sinter.Decoder]:
    """Those of `names` that are no rules."""
    for name in sorted({*names, *tasks_own} & custom.keys()):
        given = custom[name]
        is_rule = type(given) in (SinterDecoder, _UnderFormerName) and _choose_rule(
            given.rule, given.enable_correlations
        ) == rule_of(name)
        if rule_of(name) and not is_rule:
            raise Error(
                f"{name!r} names Seamgrid's rule {rule_of(name)}; give the custom decoder another name"
            )
    known = {**sinter.BUILT_IN_DECODERS, **custom}
    others = [name for name in names if rule_of(name) is None]
    if unknown := set(others) - set(known):
        raise Error(f"the decoder {min(unknown)!r} is no rule, none of sinter's, and not in custom_decoders")
    if others and others == names:
        raise Error("other decoders get the shots of one of Seamgrid's rules; add one, such as 'correlated'")
    return {name: known[name] for name in others}


def _model_of(entry: Entry) -> stim.DetectorErrorModel:
    if entry.experiment.dem is not None:
        return stim.DetectorErrorModel(entry.experiment.dem)
    return error_model(stim.Circuit(entry.experiment.circuit.decode("utf-8-sig")))


def _predict(
    decoder: sinter.CompiledDecoder, events: NDArray[np.uint8], observables: int
) -> NDArray[np.uint8]:
    """A bit in each byte."""
    predicted = decoder.decode_shots_bit_packed(bit_packed_detection_event_data=events.copy())
    if predicted.shape != (len(events), (observables + 7) // 8):
        raise ValueError("it must predict every shot's observables, and discard none")
    return np.unpackbits(predicted.astype(np.uint8), axis=1, count=observables, bitorder="little")


def try_others(entries: Sequence[Entry], others: _Decoders) -> None:
    """One that isn't installed, or can't take such tasks, should say so before the sweep and not after it."""
    if not (entries and others):
        return
    if any(entry.experiment.observables for entry in entries):
        raise Error(
            "decoders can't be compared with postselected observables: each would discard other shots"
        )
    entry = min(entries, key=lambda entry: len(entry.experiment.circuit))
    try:
        dem = _model_of(entry)
    except (ValueError, Error) as error:
        raise Error(f"{entry.origin}: {error}") from None
    quiet = np.zeros((1, (dem.num_detectors + 7) // 8), np.uint8)
    for name, decoder in others.items():
        try:
            _predict(decoder.compile_decoder_for_dem(dem=dem.copy()), quiet, dem.num_observables)
        except Exception as error:
            raise Error(f"the decoder {name!r} fails on {entry.origin}: {error!r}") from error


@dataclass
class _Counts:
    errors: int = 0  # Of the sweep's own rule.
    versus: dict[str, Counter[str]] = field(default_factory=dict)  # By decoder.
    failures: dict[str, str] = field(default_factory=dict)  # Likewise.
    peak_bytes: int = 0  # Of a worker, with the program that drew its shots.


@dataclass(frozen=True)
class _Share:
    entry: Entry
    others: _Decoders
    redraw: list[str]

    def count(self) -> _Counts:
        dem = _model_of(self.entry)
        observables = dem.num_observables
        rule = SinterDecoder(rule=self.entry.keys["rule"]).compile_decoder_for_dem(dem=dem)
        split, width = (dem.num_detectors + 7) // 8, (observables + 7) // 8
        mask = np.packbits(np.isin(np.arange(8 * split), self.entry.experiment.detectors), bitorder="little")
        compiled: dict[str, sinter.CompiledDecoder] = {}
        counts = _Counts(versus={name: Counter() for name in self.others})
        with subprocess.Popen(self.redraw, stdout=subprocess.PIPE, env=environment()) as drawing:
            assert drawing.stdout
            while batch := drawing.stdout.read((1 + _BATCH_BYTES // (split + width)) * (split + width)):
                rows = np.frombuffer(batch, np.uint8).reshape(-1, split + width)
                rows = rows[~(rows[:, :split] & mask).any(axis=1)]
                if len(rows) == 0:
                    continue
                events = rows[:, :split]
                flips = np.unpackbits(rows[:, split:], axis=1, count=observables, bitorder="little")
                own = (_predict(rule, events, observables) != flips).any(axis=1)
                counts.errors += int(own.sum())
                for name in sorted(self.others.keys() - counts.failures.keys()):
                    try:
                        if name not in compiled:
                            compiled[name] = self.others[name].compile_decoder_for_dem(dem=dem.copy())
                        counts.versus[name] += _compared(
                            own, _predict(compiled[name], events, observables) != flips
                        )
                    except (Exception, SystemExit) as error:
                        counts.failures[name] = repr(error)
        if drawing.returncode != 0:
            raise Error("the shots could not be drawn again")
        return counts


def _compared(own: NDArray[np.bool_], by_observable: NDArray[np.bool_]) -> Counter[str]:
    """Takes the shots that the rule got wrong, and the observables that the other decoder did."""
    other = by_observable.any(axis=1)
    shots = {"both": own & other, "only_this": own > other, "only_other": own < other}
    counts = Counter({"shots": len(own), **{key: int(each.sum()) for key, each in shots.items()}})
    if 1 < by_observable.shape[1] <= MOST_COUNTED_OBSERVABLES:
        counts["itemized"] = len(own)
        counts.update({f"L{i}": int(errors) for i, errors in enumerate(by_observable.sum(axis=0))})
    return counts


class _LocalDecoderError(Exception):
    """A decoder needs something that exists only in this process."""


def _pickled(share: _Share) -> bytes:
    try:
        pickled = pickle.dumps(share)
    except Exception:
        raise _LocalDecoderError from None
    if b"__main__" in pickled:  # The user's own script or notebook, which a worker would take for this file.
        raise _LocalDecoderError
    return pickled


def _count_all(shares: list[_Share]) -> list[_Counts]:
    """Each in a process of its own, which finds modules where this one does."""
    inputs = [_pickled(share) for share in shares]
    workers: list[subprocess.Popen[bytes]] = []

    def count(worker: subprocess.Popen[bytes], share: bytes) -> _Counts:
        printed, complaint = worker.communicate(share)
        if worker.returncode == _CANT_LOAD:
            raise _LocalDecoderError
        if worker.returncode != 0:
            raise Error(
                f"a worker ended with status {worker.returncode}: {complaint.decode(errors='replace')}"
            )
        counts: _Counts = pickle.loads(printed)
        return counts

    with ThreadPoolExecutor(len(shares)) as threads:
        try:
            workers.extend(
                subprocess.Popen(
                    [sys.executable, "-P", "-m", "seamgrid._versus"],
                    env={**os.environ, "PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path))},
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                    stderr=subprocess.PIPE,
                )
                for _ in shares
            )
            return list(threads.map(count, workers, inputs))
        finally:
            for worker in workers:
                worker.kill()


def _count(row: sinter.TaskStats, entry: Entry, folder: Path, seed: int, others: _Decoders) -> list[_Counts]:
    workload = folder / "alone.toml"
    workload.write_text(entry.table, encoding="utf-8")
    redraw = [str(PROGRAM), "redraw", str(workload), f"--point={row.strong_id}", f"--seed={seed}", "--run=1"]

    def share(first: int, end: int) -> _Share:
        return _Share(entry, others, [*redraw, f"--first={first}", f"--shots={end - first}"])

    most = min(usable_cores(), 1 + int(row.seconds / _LEAST_SECONDS), row.shots - _TRIAL_SHOTS)
    if most > 1:
        with suppress(_LocalDecoderError):
            (trial,) = _count_all([share(0, _TRIAL_SHOTS)])
            room = int(_SHARE_OF_MEMORY * usable_memory()) // (trial.peak_bytes + _BYTES_FOR_BATCHES)
            parts = max(min(most, room), 1)
            ends = (_TRIAL_SHOTS + (row.shots - _TRIAL_SHOTS) * part // parts for part in range(parts + 1))
            return [trial, *_count_all([share(*each) for each in pairwise(ends)])]
    return [share(0, row.shots).count()]


def with_others(
    row: sinter.TaskStats, entry: Entry, folder: Path, seed: int, others: _Decoders
) -> sinter.TaskStats:
    """Adds their counts to a row that has had one run. One that fails adds none, and gets a warning."""
    try:
        parts = _count(row, entry, folder, seed, others)
        if (errors := sum(part.errors for part in parts)) != row.errors:
            raise Error(
                f"the sweep counted {row.errors} errors, but its shots gave {errors} when drawn again"
            )
        failures = {name: why for part in parts for name, why in part.failures.items()}
    except Exception as error:  # Whatever it is, the sweep's own counts are nowhere else.
        parts, failures = [], dict.fromkeys(others, repr(error))
    for name, why in failures.items():
        warnings.warn(f"the decoder {name!r} has no counts for {entry.origin}: {why}", stacklevel=3)
    counts = Counter(row.custom_counts)
    for part, name in product(parts, others):
        if name not in failures:
            counts.update({f"versus:{name}:{key}": count for key, count in part.versus[name].items()})
    return row.with_edits(custom_counts=counts)


def _peak_bytes() -> int:
    """Of this process and its largest child. `getrusage` would give this one its parent's peak."""
    (own_kib,) = re.findall(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())
    return 1024 * (int(own_kib) + resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)


if __name__ == "__main__":
    with os.fdopen(os.dup(1), "wb") as results:
        os.dup2(2, 1)  # A decoder may print.
        try:
            given = pickle.loads(sys.stdin.buffer.read())
        except Exception:
            sys.exit(_CANT_LOAD)
        pickle.dump(replace(given.count(), peak_bytes=_peak_bytes()), results)
