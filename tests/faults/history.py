"""What a stream must hold, worked out from its producers' record alone, and the reference's answers."""

import tempfile
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from faults.record import Edges, Event, group_by, of_kind
from faults.streams import Samples, Stream, model_file
from harness import seamgrid


@dataclass
class Shot:
    first_round: int  #: Counted over the stream.
    samples: list[int] = field(default_factory=list)  #: The one that each of its rounds came from.

    def events(self, samples: Samples) -> NDArray[np.bool_]:
        """Its detection events. Rounds that it lacks have none."""
        chosen = np.repeat(self.samples, np.diff(samples.starts)[: len(self.samples)])
        events = np.zeros(samples.starts[-1], np.bool_)
        events[: len(chosen)] = samples.shots[chosen, np.arange(len(chosen))]
        return events


@dataclass(frozen=True)
class Answer:
    edges: Edges
    flip: int


def sessions(events: list[Event], role: str) -> list[list[Event]]:
    """In the order in which they opened, each starting with its `opened` event."""
    groups = group_by([event for event in events if event["role"] == role], "session").values()
    return [session for session in groups if session[0]["kind"] == "opened"]


def logged_shots(events: list[Event]) -> dict[int, Shot]:
    """A producer's offers count up to the round at which the next producer found the stream's end."""
    producers = sessions(events, "producer")
    last_read = max(of_kind(events, "corrected"), key=lambda event: event["round"] + event["rounds"])
    # If the run was cut short, the nodes may have sealed the stream before the last producer's last offers.
    last_end = last_read["round"] + last_read["rounds"] if last_read["sealed"] else 2**64
    ends = [session[0]["round"] for session in producers[1:]] + [last_end]
    shots: dict[int, Shot] = {}
    for session, end in zip(producers, ends, strict=True):
        for offer in of_kind(session, "offered"):
            if (rounds := min(offer["rounds"], end - offer["round"])) > 0:
                shots.setdefault(offer["shot"], Shot(offer["round"])).samples += [offer["sample"]] * rounds
    return shots


def reference_answers(folder: Path, stream: Stream, shots: dict[int, Shot]) -> dict[int, Answer]:
    """Runs `seamgrid predict --reference` on each distinct shot."""
    samples = Samples(folder, stream)
    distinct = {tuple(shot.samples): shot for shot in shots.values()}
    rows = [np.packbits(shot.events(samples), bitorder="little").tobytes() for shot in distinct.values()]
    with tempfile.TemporaryDirectory() as scratch:
        shots_file, edges_file = Path(scratch, "shots.b8"), Path(scratch, "edges")
        shots_file.write_bytes(b"".join(rows))
        files = ("--dem", model_file(folder, stream), "--in", shots_file, "--edges_out", edges_file)
        rule = ("--rule", stream.rule, "--core", stream.window[0], "--buffer", stream.window[1])
        flips = seamgrid("predict", "--reference", "--threads", 2, *files, *rule).stdout.split()
        lines = edges_file.read_text().replace(":", " ").splitlines()
    answers = {
        key: Answer(np.array(line.split(), np.int32).reshape(-1, 2), int(flip))
        for key, line, flip in zip(distinct, lines, flips, strict=True)
    }
    return {number: answers[tuple(shot.samples)] for number, shot in shots.items()}
