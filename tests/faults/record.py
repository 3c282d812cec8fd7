"""The record: a folder of JSON lines, one file for each process that wrote.

Every event has `time` and `kind`. A client's also have `stream`, `role` and `session`, which is one opening
of the stream. What a client sends is written before the call and what it gets after, so the record holds all
that the cluster may have seen and nothing that it didn't say, wherever the client is killed.

| kind | By | Other keys |
|---|---|---|
| opened | both | `round`, and a consumer's `tally` |
| offered | producer | `round`, `rounds`, `shot`, `round_in_shot`, `sample` |
| acknowledged, closed | producer | `round`, the first that isn't covered |
| refused | producer | `round`, `bound`, `retry_after` |
| corrected | consumer | `round`, `rounds`, `shot`, `round_in_shot`, `edges`, `flip`, `sealed`, `failed` |
| confirmed, saved | consumer | `round`, `tally` |
| finished | consumer | |
| error | both, and a device | `message` |
| resumed, ended | device | `position`, `tally`. Its events have `device` in place of `stream` and `role`. |
| began | device | `shot`, `sample` |
| secured | device | `position`, which is acknowledged |
| updated, flushed | device | `tally`, and an update's `shot` and last round, `until` |
| fault, mended, whole | runner | `name` |
| majority_lost, majority_back, jobs_alone | runner | |
| job | runner | `state`, `failure`, `moves`, `changes`; `counts` and `rounds`, also `undisturbed_` |
| copies | runner | `copies`: how many batches have each number of them; `streams`, `job_streams` |
| problem | runner | `promise`, `message` |
"""

import base64
import json
import os
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

Event = dict[str, Any]
Edges = NDArray[np.int32]  #: Rows of two detectors. The second is -1 for the boundary.


class Recorder:
    """Appends events, each with one write, from any thread."""

    def __init__(self, folder: Path, name: str) -> None:
        self._file = os.open(folder / f"{name}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)

    def __call__(self, kind: str, **fields: object) -> None:
        os.write(self._file, json.dumps({"time": time.time(), "kind": kind, **fields}).encode() + b"\n")


class Reader:
    """Follows a record while it is written."""

    def __init__(self, folder: Path, processes: str = "*") -> None:
        self._folder, self._processes = folder, processes
        self._offsets: dict[Path, int] = {}

    def news(self) -> Iterator[Event]:
        for path in self._folder.glob(f"{self._processes}.jsonl"):
            with path.open("rb") as file:
                file.seek(self._offsets.setdefault(path, 0))
                for line in file:
                    if not line.endswith(b"\n"):
                        break
                    self._offsets[path] += len(line)
                    yield json.loads(line)


def read_record(folder: Path) -> list[Event]:
    return sorted(Reader(folder).news(), key=lambda event: event["time"])


def of_kind(events: list[Event], *kinds: str) -> list[Event]:
    return [event for event in events if event["kind"] in kinds]


def group_by(events: list[Event], key: str) -> dict[Any, list[Event]]:
    groups: dict[Any, list[Event]] = {}
    for event in events:
        if key in event:
            groups.setdefault(event[key], []).append(event)
    return groups


def pack_edges(edges: NDArray[Any]) -> str:
    return base64.b64encode(edges.astype("<i4").tobytes()).decode()


def unpack_edges(text: str) -> Edges:
    return np.frombuffer(base64.b64decode(text), "<i4").reshape(-1, 2)
