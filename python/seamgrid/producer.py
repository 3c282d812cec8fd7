"""Appending rounds to a stream."""

from functools import cached_property
from typing import Literal

import numpy as np
import stim
from numpy.typing import ArrayLike, NDArray

from seamgrid import _core
from seamgrid._arrays import as_bytes, for_stim, packing, unpack
from seamgrid._core import Error
from seamgrid._padded_model import PaddedModel
from seamgrid._saving import SavedOnLeaving
from seamgrid.model import Model, Position

WhenFull = Literal["block", "raise"]


class BacklogFull(Exception):
    """The cluster is refusing rounds. The call that raised this took nothing, so repeat it later."""

    def __init__(self, first_round: int, bound: str, retry_after: float) -> None:
        super().__init__(first_round, bound, retry_after)
        self.first_round = first_round  #: The first refused round, counted over the stream.
        self.bound = bound  #: The bound that was reached.
        self.retry_after = retry_after  #: In seconds.

    def __str__(self) -> str:
        return f"rounds from {self.first_round} are refused ({self.bound}); retry in {self.retry_after:.3g} s"


def _backlog_full(refusal: _core.Refusal) -> BacklogFull:
    return BacklogFull(refusal.first_round, refusal.bound, refusal.retry_after)


class Producer(SavedOnLeaving):
    """The one writer of a stream, from `Cluster.open_producer`. Use it from one thread at a time.

    Each call that appends takes all of its array or nothing, even if Ctrl-C ends it: `position` says which.
    What was taken is saved before the producer goes away, or you are told how many rounds weren't.

    In a `multiprocessing` worker, each such call returns only once its rounds are saved. With
    `when_full="raise"`, one that took rounds which are then refused for 10 s raises `TimeoutError`.
    """

    _handle: _core.Producer

    def __init__(self, core: _core.Producer, model: Model, circuit: stim.Circuit | None) -> None:
        self.model = model
        self._handle = core
        self._circuit = circuit
        self._latest_flips: tuple[int, NDArray[np.bool_]] = 0, np.zeros((0, model.num_observables), np.bool_)

    @property
    def rounds_per_shot(self) -> int:
        return self._handle.rounds_per_shot

    @property
    def position(self) -> Position:
        """The round that the next detection event belongs to. On opening, that is where the stream ends."""
        return Position(*self._handle.position)

    @property
    def next_detector(self) -> int:
        """The next detection event's number within its shot. Unlike `position`, it may be in mid-round."""
        return self._handle.next_detector

    @property
    def acknowledged(self) -> int:
        """How many of the stream's rounds are saved on a majority."""
        return self._handle.acknowledged

    @property
    def lookahead(self) -> int:
        """The most rounds that must be appended after a round before it can be corrected."""
        return self._handle.lookahead

    def append(self, detection_events: ArrayLike) -> None:
        """Appends the next detection events: a bit for each detector, in Stim's order.

        The array may have any shape, and may end in mid-round or run on into later shots. Rows that can only
        be something else are refused: those as wide as a shot with its observables, or as the circuit's
        measurements, or wider than a shot without being whole shots. So is an array with a row for each
        detector, unless its rows could be rounds or shots. Append an endless shot's data readout with
        `end_shot` instead.
        """
        events = as_bytes(detection_events)
        if isinstance(self.model, PaddedModel):
            self.model.check_is_shots(events, self.next_detector)
            events = self.model.padded(events, bit_packed=False)
        if refusal := self._handle.append(events):
            raise _backlog_full(refusal)

    def append_shots(self, shots: ArrayLike, *, bit_packed: bool = False) -> None:
        """Appends a row of detection events for each shot, from shot `position.shot` on.

        If that shot is under way, the rounds that the stream has are skipped. The nodes never seal these
        shots. So a restarted producer can always resume with `append_shots(shots[producer.position.shot :])`.
        A striped stream differs: a long shot that was under way is then sealed, and the next one follows.
        """
        rows = as_bytes(shots, dimensions=2)
        if isinstance(self.model, PaddedModel):
            rows = self.model.padded(rows, bit_packed=bit_packed)
        if refusal := self._handle.append_shots(rows, packing(bit_packed=bit_packed)):
            raise _backlog_full(refusal)

    def append_measurements(
        self, measurements: ArrayLike, *, sweep_bits: ArrayLike | None = None
    ) -> NDArray[np.bool_]:
        """Appends a row of raw measurements for each shot, converted as `stim m2d` does.

        Rows are booleans, or bit-packed `uint8`. They start at shot `position.shot`, as in `append_shots`.
        Returns each shot's measured observable flips, which the predictions should equal.
        """
        converter = self._converter
        try:
            events, observables = converter.convert(
                measurements=for_stim(measurements),
                sweep_bits=None if sweep_bits is None else for_stim(sweep_bits),
                separate_observables=True,
                bit_packed=True,
            )
        except ValueError as error:
            raise Error(str(error)) from None
        flips = unpack(observables, self.model.num_observables).view(np.bool_)
        self._latest_flips = self.position.shot, flips
        self.append_shots(events, bit_packed=True)
        return flips

    def flips_from(self, shot: int) -> NDArray[np.bool_]:
        """Those of the shots up to `position` that the last `append_measurements` took, even if it raised."""
        (first, flips), end = self._latest_flips, self.position.shot
        if shot != end and not first <= shot < end <= first + len(flips):
            raise Error(f"the last `append_measurements` didn't take the shots from {shot} up to {end}")
        return flips[shot - first : end - first]

    def end_shot(self, detection_events: ArrayLike = ()) -> None:
        """Appends the rest of the shot, its data readout included. That fixes an endless shot's length."""
        if refusal := self._handle.end_shot(as_bytes(detection_events)):
            raise _backlog_full(refusal)

    def flush(self, timeout: float | None = None) -> None:
        """Waits until all but an endless shot's last few rounds are saved, or raises `TimeoutError`."""
        if not self._handle.flush(timeout):
            raise self._timed_out(timeout)

    def seal(self, timeout: float | None = None) -> None:
        """Ends the shot under way, unfinished. Its whole rounds are corrected; a part of one is dropped."""
        if not self._handle.seal(timeout, and_close=False):
            raise self._timed_out(timeout)

    def close(self, timeout: float | None = None) -> None:
        """Seals any shot under way, and ends the stream for good. Its corrections stay readable."""
        if not self._handle.seal(timeout, and_close=True):
            raise self._timed_out(timeout)

    @cached_property
    def _converter(self) -> stim.CompiledMeasurementsToDetectionEventsConverter:
        if self._circuit is None or self.rounds_per_shot != self.model.rounds:
            raise Error("raw measurements need a producer opened with their circuit, at its own length")
        return self._circuit.compile_m2d_converter()

    def _timed_out(self, timeout: float | None) -> TimeoutError:
        return TimeoutError(
            f"after {timeout} s, {self.acknowledged} of {self._handle.taken} rounds are saved"
        )
