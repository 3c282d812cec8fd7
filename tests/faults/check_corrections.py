"""The promises about what corrections hold, and about the tallies made from them."""

import bisect
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from faults.history import Answer, Shot
from faults.record import Edges, Event, group_by, of_kind, unpack_edges
from faults.streams import Samples, Stream, add_to_tally


@dataclass(frozen=True)
class Violation:
    promise: str
    event: Event
    message: str

    def __str__(self) -> str:
        keys = ("time", "stream", "device", "session")
        where = " ".join(str(self.event[key]) for key in keys if key in self.event)
        return f"{self.promise}: {where}: {self.message}"


def _within(edges: Edges, detectors: slice) -> Edges:
    return edges.compress((edges[:, 0] >= detectors.start) & (edges[:, 0] < detectors.stop), axis=0)


def _check_shot(
    stream: Stream, samples: Samples, lookahead: int, corrections: list[Event], shot: Shot, answer: Answer
) -> Iterator[Violation]:
    length = len(shot.samples)
    is_whole = length == stream.rounds_per_shot
    # The reference decodes only whole shots, and a seal changes the windows that reach it.
    comparable = samples.detectors(0, length if is_whole else max(length - lookahead, 0))
    first_reading, read_until = np.empty((0, 2), np.int32), 0
    for event in corrections:
        first, end = event["round_in_shot"], event["round_in_shot"] + event["rounds"]
        if event["round"] != shot.first_round + first or end > length or first > read_until:
            yield Violation("order", event, f"rounds {first} to {end} don't fit shot {event['shot']}")
            return
        if event["failed"] or event["sealed"] != (end == length and not is_whole):
            yield Violation("reference", event, f"shot {event['shot']} is wrongly marked failed or sealed")
        if event["flip"] != (answer.flip if is_whole and end == length else 0):
            yield Violation("reference", event, f"shot {event['shot']} has another prediction")
        edges, own = unpack_edges(event["edges"]), samples.detectors(first, event["rounds"])
        if not np.array_equal(_within(edges, comparable), _within(_within(answer.edges, own), comparable)):
            yield Violation("reference", event, f"round {event['round']} has other edges")
        seen = samples.detectors(0, read_until)
        if not np.array_equal(_within(edges, seen), _within(first_reading, own)):
            yield Violation("same", event, f"round {event['round']} had other edges when it was read before")
        first_reading = np.concatenate([first_reading, edges[edges[:, 0] >= seen.stop]])
        read_until = max(read_until, end)
    seen = samples.detectors(0, read_until)
    flipped = np.bincount(first_reading[first_reading >= 0], minlength=seen.stop) % 2
    if not np.array_equal(flipped[seen], shot.events(samples)[seen]):
        yield Violation("syndrome", corrections[0], f"shot {corrections[0]['shot']} has defects left")


def check_corrections(
    folder: Path, stream: Stream, events: list[Event], shots: dict[int, Shot], answers: dict[int, Answer]
) -> Iterator[Violation]:
    samples, lookahead = Samples(folder, stream), sum(stream.window)
    for number, corrections in group_by(of_kind(events, "corrected"), "shot").items():
        if number in shots:
            yield from _check_shot(stream, samples, lookahead, corrections, shots[number], answers[number])
        else:
            yield Violation("order", corrections[0], f"nobody sent shot {number}")


def check_tallies(
    stream: Stream, events: list[Event], shots: dict[int, Shot], answers: dict[int, Answer]
) -> Iterator[Violation]:
    """A tally at any cursor is that of one reader who saw each earlier round once."""
    ends, tallies = [0], [[0, 0]]
    for number, shot in shots.items():
        flip = answers[number].flip if len(shot.samples) == stream.rounds_per_shot else 0
        tallies.append(add_to_tally(tallies[-1], rounds=len(shot.samples), shot=number, flip=flip))
        ends.append(shot.first_round + len(shot.samples))
    confirmed = {0}
    for event in (event for event in events if "tally" in event):
        if event["kind"] == "confirmed":
            confirmed.add(event["round"])
        expected = [event["round"], tallies[bisect.bisect_right(ends, event["round"]) - 1][1]]
        if event["tally"] != expected:
            yield Violation("once", event, f"the tally is {event['tally']}, not {expected}")
        if event["round"] not in confirmed:
            yield Violation("once", event, f"nobody confirmed round {event['round']}")
