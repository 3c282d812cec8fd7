"""The rows of decoders that were compared on another's shots, from that one's `custom_counts`."""

import hashlib
import re
from collections import Counter

import sinter

from seamgrid._history import stated_by, stating
from seamgrid._points import stated_observables
from seamgrid._sources import labels_of


def rivals_of(row: sinter.TaskStats) -> list[str]:
    keys = (key.removeprefix("versus:") for key in row.custom_counts if key.startswith("versus:"))
    return sorted({key.rpartition(":")[0] for key in keys})


def _labels_for(row: sinter.TaskStats, shots: int) -> dict[str, int]:
    """They tell a copy of a row from an independent one with equal counts."""
    labels = list(labels_of(row))
    if labels and shots < row.shots:
        # Nothing says which runs it had. Under the first one's name, it overlaps its own earlier rows.
        first = min((run for run, *_ in labels), key=lambda run: (run.rpartition(".")[2].zfill(10), run))
        labels = [(first, 0, shots, shots)]
    return {f"run:{run}:{start}-{end}": count for run, start, end, count in labels}


def row_of_rival(row: sinter.TaskStats, name: str) -> sinter.TaskStats:
    """With the same comparison from its side. It has no shots if it wasn't compared."""
    parts = ((*key.rpartition(":"), count) for key, count in row.custom_counts.items())
    its = Counter({part: count for prefix, _, part, count in parts if prefix == f"versus:{name}"})
    discards = row.discards if its["shots"] + row.discards == row.shots else its["discards"]
    mirrored = {"shots": "shots", "both": "both", "only_this": "only_other", "only_other": "only_this"}
    counts = Counter({f"versus:{row.decoder}:{part}": its[other] for part, other in mirrored.items()})
    if its["itemized"] == its["shots"]:  # Counts of only some shots would pass for a lower rate.
        counts.update({part: count for part, count in its.items() if re.fullmatch(r"L\d+", part)})
    counts.update(_labels_for(row, its["shots"] + discards))
    counts.update(dict.fromkeys(stated_observables(row), its["shots"] + discards))
    rival = sinter.TaskStats(
        strong_id=hashlib.sha256(f"{row.strong_id} {name}".encode()).hexdigest(),
        decoder=name,
        json_metadata=row.json_metadata,
        shots=its["shots"] + discards,
        errors=its["both"] + its["only_other"],
        discards=discards,
        custom_counts=+counts,
    )
    return stating(rival, stated_by(row))
