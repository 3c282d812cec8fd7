"""The promises of devices, soft input and programs. The truth is Stim's events, and a run in process."""

import zlib
from collections.abc import Iterator
from functools import cache
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from device_circuits import events_of
from faults import devices
from faults.check_corrections import Violation
from faults.record import Event, group_by, of_kind


class _Answer(NamedTuple):
    rounds: int
    edges: Any
    ending: bytes
    cancels_events: bool


@cache
def _undisturbed(folder: Path, name: str, sample: int) -> _Answer:
    device = devices.open_device(name, None)
    while device.position.shot == 0:
        devices.append_piece(name, device, folder, sample, devices.CIRCUIT.num_measurements)
    device.close()
    updates = list(device)
    events = devices.CIRCUIT.compile_m2d_converter().convert(
        measurements=devices.measurements(folder)["bits"][[sample]], append_observables=False
    )
    return _Answer(
        sum(update.rounds for update in updates),
        np.concatenate([update.edges for update in updates]),
        devices.answer_of(updates[-1]),
        np.array_equal(events_of(updates, *events.shape), events),
    )


def _check_updates(folder: Path, name: str, events: list[Event]) -> Iterator[Violation]:
    """Only up to the first that is wrong, which spoils each later tally."""
    answers = [
        _undisturbed(folder, name, sample) for _, sample in sorted(devices.samples_of_shots(events).items())
    ]
    hashes = [0]
    for answer in answers:
        hashes.append(zlib.crc32(answer.edges.tobytes() + answer.ending, hashes[-1]))
    for event in of_kind(events, "updated"):
        shot, (rounds, edges, found) = event["shot"], event["tally"]
        answer = answers[shot]
        so_far = zlib.crc32(answer.edges[:edges].tobytes(), hashes[shot])
        if rounds != shot * answer.rounds + event["until"]:
            yield Violation("once", event, f"it has counted {rounds} rounds in shot {shot}")
        elif found != (hashes[shot + 1] if event["until"] == answer.rounds else so_far):
            yield Violation("reference", event, f"shot {shot} has other edges or observables")
        elif not answer.cancels_events:
            yield Violation("syndrome", event, f"shot {shot} has defects left")
        else:
            continue
        return
    last = devices.device_sessions(events)[-1][-1]
    if last["kind"] != "ended" or last["tally"][0] != last["position"][0] * answers[0].rounds:
        yield Violation("delivered", last, "it wasn't read to its end")


def _check_resumptions(sessions: list[list[Event]]) -> Iterator[Violation]:
    for old, new in pairwise(sessions):
        secured = of_kind(old, "resumed", "secured")[-1]["position"]
        if new[0]["position"] < secured:
            yield Violation("saved", new[0], f"it resumed at {new[0]['position']}, before {secured}")
        if new[0]["tally"] < of_kind(old, "resumed", "flushed")[-1]["tally"]:
            yield Violation("once", new[0], "it resumed before a tally that was saved")
    for session in sessions:
        for error in of_kind(session, "error"):
            if session is sessions[-1] or "newer" not in error["message"]:
                yield Violation("service", error, error["message"])


def _check_outages(events: list[Event], outages: list[tuple[float, float]]) -> Iterator[Violation]:
    """Both ends are one client's, so the nodes send corrections early, and it must hold them back."""
    for start, end in outages:
        begun = max(
            (event["shot"] for event in of_kind(events, "began") if event["time"] < start), default=-1
        )
        for event in of_kind(events, "secured", "updated"):
            reached = event["position"] if event["kind"] == "secured" else [event["shot"], event["until"]]
            if start < event["time"] < end and reached > [begun + 1, 0]:
                yield Violation("majority", event, f"shot {reached[0]} went on without one")


def check_devices(
    folder: Path, record: list[Event], outages: list[tuple[float, float]]
) -> Iterator[Violation]:
    by_device = group_by(record, "device")
    for name in devices.DEVICES:
        events = by_device.get(name, [])
        if not of_kind(events, "updated"):
            yield Violation("delivered", {"device": name}, "it got no update")
            continue
        yield from _check_updates(folder, name, events)
        yield from _check_resumptions(devices.device_sessions(events))
        yield from _check_outages(events, outages)
