"""Appending rounds to a stream."""

import bisect
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cached_property
from typing import Literal

import numpy as np
import stim
from numpy.typing import ArrayLike, NDArray

from seamgrid import _core
from seamgrid._arrays import as_bytes, packing, unpack
from seamgrid._core import Error, Packing, ShotSealed
from seamgrid._waiting import slices
from seamgrid.model import ENDLESS, Model, Position

WhenFull = Literal["block", "raise"]

_NO_BITS = np.empty(0, np.uint8)


class BacklogFull(Exception):
    """The cluster is refusing rounds. The call that raised this took nothing, so repeat it later."""

    def __init__(self, first_round: int, bound: str, retry_after: float) -> None:
        super().__init__(first_round, bound, retry_after)
        self.first_round = first_round  #: The first refused round, counted over the stream.
        self.bound = bound  #: The bound that was reached.
        self.retry_after = retry_after  #: In seconds.

    def __str__(self) -> str:
        return f"rounds from {self.first_round} are refused ({self.bound}); retry in {self.retry_after:.3g} s"


class Producer:
    """The one writer of a stream, from `Cluster.open_producer`. Use it from one thread at a time.

    Rounds are safe once they are acknowledged: call `flush` or `close` before exiting.
    """

    def __init__(
        self,
        core: _core.Producer,
        model: Model,
        *,
        circuit: stim.Circuit | None,
        rounds_per_shot: int,
        when_full: WhenFull,
    ) -> None:
        self.model = model
        self.rounds_per_shot = rounds_per_shot
        self._core = core
        self._circuit = circuit
        self._when_full = when_full
        self._held = _NO_BITS  # Detection events after `position` that can't be sent yet.
        self._is_closed = False
        self._raised_shot_sealed = False  # So the caller knows that the next seal drops unsaved rounds.

    @property
    def position(self) -> Position:
        """The first round that hasn't been sent. On opening, that is where the stream ends."""
        return Position._of(self._core.next)

    @property
    def acknowledged(self) -> int:
        """How many of the stream's rounds are saved on a majority."""
        return self._core.acknowledged

    @property
    def lookahead(self) -> int:
        """The most rounds that must be appended after a round before it can be corrected."""
        window = self.model.core + self.model.buffer
        if self.rounds_per_shot == ENDLESS:
            return window - 1 + self._rounds_held_back
        return min(window or self.rounds_per_shot, self.rounds_per_shot) - 1

    def append(self, detection_events: ArrayLike) -> None:
        """Appends the next detection events: a bit for each detector, in Stim's order.

        The array may have any shape, and may end in mid-round or run on into later shots. Append an endless
        shot's data readout with `end_shot` instead.
        """
        bits = self._after_held(detection_events)
        self._make_room()
        while count := self._sendable_rounds(len(bits)):
            size = self._detectors_in(count, self.rounds_per_shot)
            rows = len(bits) // size if size and count == self.rounds_per_shot else 1
            self._core.add(
                bits[: rows * size].reshape(rows, size), Packing.ONE_BIT_A_BYTE, count, self.rounds_per_shot
            )
            bits = bits[rows * size :]
        self._held = bits.copy()
        self._send()

    def append_shots(self, shots: ArrayLike, *, bit_packed: bool = False) -> None:
        """Appends a row of detection events for each shot, from shot `position.shot` on.

        If that shot is under way, the rounds that the stream has are skipped. So a restarted producer can
        always resume with `append_shots(shots[producer.position.shot :])`.
        """
        length = self.rounds_per_shot
        if length == ENDLESS:
            raise Error("this stream's shots are endless; use append and end_shot")
        rows = as_bytes(shots, dimensions=2)
        if len(rows) == 0:
            return
        if self.position.round or len(self._held):
            detectors = self.model.first_detector(length, rounds_per_shot=length)
            if rows.shape[1] != ((detectors + 7) // 8 if bit_packed else detectors):
                raise Error(f"a shot has {rows.shape[1]} columns, but the model has {detectors} detectors")
            present = self.model.first_detector(self.position.round, rounds_per_shot=length) + len(self._held)
            self.append((unpack(rows, detectors) if bit_packed else rows).reshape(-1)[present:])
            return
        self._make_room()
        self._core.add(rows, packing(bit_packed=bit_packed), length, length)
        self._send()

    def append_measurements(
        self, measurements: ArrayLike, *, sweep_bits: ArrayLike | None = None
    ) -> NDArray[np.bool_]:
        """Appends a row of raw measurements for each shot, converted as `stim m2d` does.

        Rows are booleans, or bit-packed `uint8`. They start at shot `position.shot`, as in `append_shots`.
        Returns each shot's measured observable flips, which the predictions should equal.
        """
        events, observables = self._converter.convert(
            measurements=np.asarray(measurements),
            sweep_bits=None if sweep_bits is None else np.asarray(sweep_bits),
            separate_observables=True,
            bit_packed=True,
        )
        self.append_shots(events, bit_packed=True)
        return unpack(observables, self.model.num_observables).view(np.bool_)

    def end_shot(self, detection_events: ArrayLike = ()) -> None:
        """Appends the rest of the shot, its data readout included. That fixes an endless shot's length."""
        bits = self._after_held(detection_events)
        done = self.position.round
        if done == 0 and len(bits) == 0:
            return
        length = self.rounds_per_shot or self._length_ending_after(len(bits))
        if (wanted := self._detectors_in(length - done, length)) != len(bits):
            raise Error(
                f"the shot has {len(bits)} detection events from round {done} on, but needs {wanted} to "
                f"end after {length} rounds; to end it unfinished, seal it"
            )
        self._make_room()
        self._core.add(bits[np.newaxis], Packing.ONE_BIT_A_BYTE, length - done, length)
        self._held = _NO_BITS
        self._send()

    def flush(self, timeout: float | None = None) -> None:
        """Waits until all rounds before `position` are acknowledged, or raises `TimeoutError`."""
        with self._noting_shot_sealed():
            self._wait(lambda seconds: self._offer(seconds) and self._core.flush(seconds), timeout)

    def seal(self, timeout: float | None = None) -> None:
        """Ends the shot under way, unfinished. Its whole rounds are corrected; a part of one is dropped."""
        self._end(self._core.seal, timeout)

    def close(self, timeout: float | None = None) -> None:
        """Seals any shot under way, and ends the stream for good. Its corrections stay readable."""
        if not self._is_closed:
            self._end(self._core.close, timeout)
        self._is_closed = True

    @cached_property
    def _converter(self) -> stim.CompiledMeasurementsToDetectionEventsConverter:
        if self._circuit is None or self.rounds_per_shot != self.model.rounds:
            raise Error("raw measurements need a producer opened with their circuit, at its own length")
        return self._circuit.compile_m2d_converter()

    @property
    def _rounds_held_back(self) -> int:
        """A shot's last rounds have graphs of their own, so an endless one holds back that many."""
        return max(self.model._compiled.tail, 1) if self.rounds_per_shot == ENDLESS else 0

    def _after_held(self, detection_events: ArrayLike) -> NDArray[np.uint8]:
        bits = as_bytes(detection_events).reshape(-1)
        if bits.max(initial=0) > 1:
            raise Error("detection events must be 0 or 1; for bit-packed shots use append_shots")
        return np.concatenate([self._held, bits]) if len(self._held) else bits

    def _detectors_in(self, count: int, length: int) -> int:
        """Of the `count` rounds from `position`, in a shot of this length."""
        first, compiled = self._core.next.round_in_shot, self.model._compiled
        return compiled.first_detector(first + count, length) - compiled.first_detector(first, length)

    def _whole_rounds(self, bits: int) -> int:
        """How many of this shot's rounds from `position` fit in so many bits."""
        length = self.rounds_per_shot
        most = min(length - self.position.round, bits) if length else bits
        return bisect.bisect_right(
            range(1, most + 1), bits, key=lambda count: self._detectors_in(count, length)
        )

    def _sendable_rounds(self, bits: int) -> int:
        return max(self._whole_rounds(bits) - self._rounds_held_back, 0)

    def _length_ending_after(self, bits: int) -> int:
        """The shortest length that the shot may have, of those that have room for so many more bits."""
        done = self.position.round
        length = done + self._rounds_held_back
        while not self.model.allows_length(length) or self._detectors_in(length - done, length) < bits:
            length += 1
        return length

    @contextmanager
    def _noting_shot_sealed(self) -> Iterator[None]:
        try:
            yield
        except ShotSealed:
            self._raised_shot_sealed = True
            raise

    def _offer_once(self) -> _core.Refusal | None:
        with self._noting_shot_sealed():
            return self._core.offer()

    def _offer(self, seconds: float) -> bool:
        """Offers the batches that wait. If any is refused, sleeps for up to `seconds` and returns False."""
        refusal = self._offer_once()
        if refusal is not None:
            time.sleep(min(max(refusal.retry_after, 0.001), seconds))
        return refusal is None

    def _make_room(self) -> None:
        """Sends what an earlier call left waiting, which keeps that to one call's rounds."""
        if self._is_closed:
            raise Error("the stream is closed")
        if self._when_full == "block":
            self._wait(self._offer, None)
        elif refusal := self._offer_once():
            raise BacklogFull(refusal.first_round, refusal.bound, refusal.retry_after)

    def _send(self) -> None:
        if self._when_full == "block":
            self._wait(self._offer, None)
        else:
            self._offer_once()

    def _end(self, end: Callable[[float], bool], timeout: float | None) -> None:
        if count := self._whole_rounds(len(self._held)):
            size = self._detectors_in(count, self.rounds_per_shot)
            self._core.add(self._held[np.newaxis, :size], Packing.ONE_BIT_A_BYTE, count, self.rounds_per_shot)
        self._held = _NO_BITS
        if not self._raised_shot_sealed:
            self.flush(timeout)
        self._wait(end, timeout)
        self._raised_shot_sealed = False

    def _wait(self, is_done: Callable[[float], bool], timeout: float | None) -> None:
        if not any(is_done(seconds) for seconds in slices(timeout)):
            raise TimeoutError(
                f"after {timeout} s, {self.acknowledged} of {self.position.stream_round} rounds are saved"
            )
