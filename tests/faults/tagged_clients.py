"""Clients whose shots say where they belong. Each runs in a process of its own, so that it can be given up.

Every detector of the model has one edge, to the boundary, so a shot's correction spells out its bits.
"""

import contextlib
import multiprocessing
import time
from collections.abc import Callable
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import stim

import seamgrid

_FIELD_BITS = 16
_BITS = 3 * _FIELD_BITS
_PROCESSES = multiprocessing.get_context("forkserver")
_PROCESSES.set_forkserver_preload(["seamgrid", "stim"])

Report = Callable[[object], None]


class Tag(NamedTuple):
    stream: int
    writer: int
    shot: int


@dataclass(frozen=True)
class Contents:
    cursor: int  #: In shots.
    state: bytes
    end: int  #: Where a new producer goes on.
    tags: list[Tag]  #: From the cursor to the end.


def cursor_state(stream: int, cursor: int) -> bytes:
    return b"%d at %d" % (stream, cursor) if cursor else b""


def stream_name(stream: int) -> str:
    """Streams whose numbers are 1,000 apart have one name and one model."""
    return f"stream{stream % 1000}"


def _model(stream: int) -> stim.DetectorErrorModel:
    p = 0.1 + 0.01 * (stream % 4)
    return stim.DetectorErrorModel("".join(f"error({p}) D{bit} L0\n" for bit in range(_BITS)))


def _read_tag(correction: seamgrid.Correction) -> Tag:
    bits = np.zeros(_BITS, np.bool_)
    bits[correction.edges[:, 0]] = True
    return Tag(*np.packbits(bits).view(np.uint16).tolist())


def append(file: Path, report: Report, stream: int, writer: int, count: int) -> None:
    """Appends shots one by one, and reports the number of each that is acknowledged."""
    producer = seamgrid.Cluster(file).open_producer(stream_name(stream), _model(stream))
    for _ in range(count):
        tag = Tag(stream, writer, producer.position.shot)
        producer.append_shots(np.unpackbits(np.array([tag], np.uint16).view(np.uint8), axis=1).astype(bool))
        producer.flush()
        report(tag.shot)
        time.sleep(0.02)


def confirm(file: Path, report: Report, stream: int) -> None:
    """Moves the cursor on by a shot, if there is one, and reports where it was saved."""
    consumer = seamgrid.Cluster(file).open_consumer(stream_name(stream))
    if correction := consumer.read(timeout=1):
        consumer.confirm(correction, cursor_state(stream, correction.shot + 1))
        consumer.flush()
        report(correction.shot + 1)


def read(file: Path, report: Report, stream: int, acknowledged: int) -> None:
    """Reports the stream's `Contents`."""
    cluster = seamgrid.Cluster(file)
    if not acknowledged:  # Only then may its model be on a minority of the disks, and so be gone.
        cluster.open_producer(stream_name(stream), _model(stream))
    consumer = cluster.open_consumer(stream_name(stream))
    cursor, state = consumer.saved.position.shot, consumer.saved.state
    end = cluster.open_producer(stream_name(stream), _model(stream)).position.shot
    tags = [_read_tag(correction) for _, correction in zip(range(cursor, end), consumer, strict=False)]
    report(Contents(cursor, state, end, tags))


def _serve(client: Callable[..., None], file: Path, pipe: Connection, *arguments: int) -> None:
    try:
        client(file, pipe.send, *arguments)
    except (seamgrid.Error, TimeoutError) as error:
        pipe.send(str(error))
    pipe.close()


class Client:
    """One of the functions above, running."""

    def __init__(self, client: Callable[..., None], file: Path, *arguments: int) -> None:
        self.error = ""
        self._pipe, theirs = _PROCESSES.Pipe(duplex=False)
        self._process = _PROCESSES.Process(target=_serve, args=(client, file, theirs, *arguments))
        self._process.start()
        theirs.close()

    def reports(self, seconds: float = 0) -> list[Any]:
        """Those not yet given, until it ends or the time is up."""
        found, deadline = [], time.monotonic() + seconds
        with contextlib.suppress(EOFError):
            while self._pipe.poll(max(deadline - time.monotonic(), 0)):
                if isinstance(message := self._pipe.recv(), str):
                    self.error = message
                else:
                    found.append(message)
        return found

    def finish(self, seconds: float = 0) -> list[Any]:
        """Gives it so long, kills it, and returns its remaining reports."""
        found = self.reports(seconds)
        self._process.kill()
        self._process.join()
        return found + self.reports()
