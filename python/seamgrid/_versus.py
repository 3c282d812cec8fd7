"""Other decoders on the very shots that a sweep has counted. As a program, it is one worker."""

import hashlib
import os
import pickle
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

import numpy as np
import sinter
import stim

from seamgrid.__main__ import PROGRAM, environment
from seamgrid._core import Error
from seamgrid.circuits import error_model

_BATCH_BYTES = 1 << 22
# A worker takes about this long to start, so each gets shots that took the sweep at least as long.
_LEAST_SECONDS = 0.5


@dataclass(frozen=True)
class _Share:
    task: sinter.Task
    decoders: Mapping[str, sinter.Decoder]
    redraw: list[str]

    def count(self) -> Counter[str]:
        """The first decoder is the sweep's own. "errors" are its errors."""
        task = self.task
        dem = task.detector_error_model
        if dem is None:
            dem = error_model(stim.Circuit(task.circuit_path.read_text(encoding="utf-8-sig")))
        compiled = {name: decoder.compile_decoder_for_dem(dem=dem) for name, decoder in self.decoders.items()}
        split, width = (dem.num_detectors + 7) // 8, (dem.num_observables + 7) // 8
        counts = Counter[str]()
        with subprocess.Popen(self.redraw, stdout=subprocess.PIPE, env=environment()) as drawing:
            assert drawing.stdout
            while batch := drawing.stdout.read((1 + _BATCH_BYTES // (split + width)) * (split + width)):
                rows = np.frombuffer(batch, np.uint8).reshape(-1, split + width)
                if task.postselection_mask is not None:
                    rows = rows[~(rows[:, :split] & task.postselection_mask).any(axis=1)]
                wrong = {}
                for name, decoder in compiled.items():
                    predicted = decoder.decode_shots_bit_packed(
                        bit_packed_detection_event_data=rows[:, :split].copy()
                    )
                    if predicted.shape != (len(rows), width):
                        raise ValueError(f"{name} must predict every shot's observables, and discard none")
                    wrong[name] = (predicted != rows[:, split:]).any(axis=1)
                own = wrong.pop(next(iter(wrong)))
                counts["errors"] += int(own.sum())
                for name, other in wrong.items():
                    counts[f"versus:{name}:shots"] += len(rows)
                    for key, shots in (
                        ("both", own & other),
                        ("only_this", own > other),
                        ("only_other", own < other),
                    ):
                        counts[f"versus:{name}:{key}"] += int(shots.sum())
        if drawing.returncode != 0:
            sys.exit("the shots could not be drawn again")
        return +counts


def _count_all(shares: list[_Share]) -> Counter[str]:
    """Each in a process of its own, which finds modules where this one does."""
    workers: list[subprocess.Popen[bytes]] = []

    def count(worker: subprocess.Popen[bytes], share: _Share) -> Counter[str]:
        counts, complaint = worker.communicate(pickle.dumps(share))
        if worker.returncode != 0:
            raise Error(f"a decoder has failed: {complaint.decode(errors='replace')}")
        return Counter(pickle.loads(counts))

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
            return sum(threads.map(count, workers, shares), Counter[str]())
        finally:
            for worker in workers:
                worker.kill()


def with_others(
    row: sinter.TaskStats,
    task: sinter.Task,
    workload: Path,
    seed: int,
    decoders: Mapping[str, sinter.Decoder],
) -> sinter.TaskStats:
    """Adds the counts of the decoders after the first, which is the row's. It has had one run."""
    # A class of the user's own script or notebook exists only in this process.
    is_local = any(type(decoder).__module__ == "__main__" for decoder in decoders.values())
    parts = 1 if is_local else min(len(os.sched_getaffinity(0)), 1 + int(row.seconds / _LEAST_SECONDS))
    redraw = [str(PROGRAM), "redraw", str(workload), f"--point={row.strong_id}", f"--seed={seed}", "--run=1"]
    shares = [
        _Share(task, decoders, [*redraw, f"--first={first}", f"--shots={end - first}"])
        for first, end in pairwise(row.shots * part // parts for part in range(parts + 1))
    ]
    counts = shares[0].count() if parts == 1 else _count_all(shares)
    if (errors := counts.pop("errors", 0)) != row.errors:
        raise Error(f"the sweep counted {row.errors} errors, but its shots gave {errors} when drawn again")
    return row.with_edits(custom_counts=row.custom_counts + counts)


def rows_of_rivals(row: sinter.TaskStats) -> Iterator[sinter.TaskStats]:
    """A row for each decoder that was compared with this one's, with the same counts from its side."""
    for key, shots in sorted(row.custom_counts.items()):
        if not (key.startswith("versus:") and key.endswith(":shots")):
            continue
        name = key.removeprefix("versus:").removesuffix(":shots")
        both, ours, theirs = (
            row.custom_counts[f"versus:{name}:{part}"] for part in ("both", "only_this", "only_other")
        )
        counts = {"shots": shots, "both": both, "only_this": theirs, "only_other": ours}
        discards = row.discards if shots + row.discards == row.shots else 0
        yield sinter.TaskStats(
            strong_id=hashlib.sha256(f"{row.strong_id} {name}".encode()).hexdigest(),
            decoder=name,
            json_metadata=row.json_metadata,
            shots=shots + discards,
            errors=both + theirs,
            discards=discards,
            custom_counts=+Counter({f"versus:{row.decoder}:{part}": count for part, count in counts.items()}),
        )


if __name__ == "__main__":
    with os.fdopen(os.dup(1), "wb") as results:
        os.dup2(2, 1)  # A decoder may print.
        pickle.dump(pickle.load(sys.stdin.buffer).count(), results)
