"""Reading a stream's corrections."""

from collections.abc import Iterator
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from seamgrid import _core
from seamgrid._padded_model import model_of_stream
from seamgrid._saving import SavedOnLeaving, is_worker
from seamgrid.model import Position


@dataclass(frozen=True, eq=False)
class Correction:
    """The corrections of some consecutive rounds of one shot."""

    shot: int
    round: int  #: The first of them, within the shot.
    rounds: int
    #: Sorted rows of two detectors, numbered within the shot. The second is -1 for the boundary.
    edges: NDArray[np.int64]
    edge_rounds: NDArray[np.int64]  #: The round that each edge belongs to.
    observables: NDArray[np.uint8]  #: Flipped by the shot's corrections so far, these included.
    sealed: bool  #: The shot was ended here, unfinished.
    failed: bool  #: No errors of the model explain these rounds, or earlier ones of the shot.
    rounds_per_shot: int  #: `ENDLESS`, while the shot's end isn't known.
    end: Position  #: Where the next correction starts.
    _receipt: bytes = field(default=b"", repr=False)  # What `confirm` saves.
    #: If the consumer asked: the confidence in each observable. NaN unless it has read a whole shot.
    gaps: NDArray[np.float64] | None = None

    @property
    def completes_shot(self) -> bool:
        """Whether `observables` is the prediction for a whole shot."""
        return self.end.round == 0 and not self.sealed and not self.failed


@dataclass(frozen=True, eq=False)
class Predictions:
    """A row for each shot that ends among some consecutive corrections. Long shots may give none."""

    shots: NDArray[np.int64]  #: Their numbers.
    observables: NDArray[np.uint8]
    sealed: NDArray[np.bool_]
    failed: NDArray[np.bool_]
    end: Position  #: Where the next correction starts.
    _receipt: bytes = field(default=b"", repr=False)
    gaps: NDArray[np.float64] | None = None  #: As in `Correction`.

    @property
    def complete(self) -> NDArray[np.bool_]:
        """Whether each row of `observables` is the prediction for a whole shot."""
        return ~(self.sealed | self.failed)


@dataclass(frozen=True)
class Cursor:
    """How far a consumer had got, and the state that it saved then."""

    position: Position
    state: bytes


class Consumer(SavedOnLeaving):
    """The one reader of a stream, from `Cluster.open_consumer`. Use it from one thread at a time.

    Reading starts at `saved.position`. Iterating gives each correction until the stream is closed. A read
    that Ctrl-C ends takes nothing.
    """

    _handle: _core.Consumer

    def __init__(self, core: _core.Consumer) -> None:
        self.model = model_of_stream(core.model())
        self._handle = core
        self._is_in_worker = is_worker()

    @property
    def saved(self) -> Cursor:
        """The latest cursor that is known to be saved on a majority."""
        position, state = self._handle.saved()
        return Cursor(Position(*position), state)

    @property
    def finished(self) -> bool:
        """Whether the stream is closed, and all of it has been read."""
        return self._handle.finished()

    def read(self, timeout: float | None = None) -> Correction | None:
        """The next correction, or None once the stream is finished. Raises `TimeoutError`."""
        peeked = self._handle.peek(timeout)
        if peeked is None:
            self._check_finished(timeout)
            return None
        fields, end, receipt, gaps = peeked
        correction = Correction(*fields, Position(*end), receipt, gaps)
        # `take` is a property: Python looks for Ctrl-C after a call, but not between here and the caller.
        return correction if self._handle.take else None

    def read_shots(self, timeout: float | None = None) -> Predictions | None:
        """Like `read`, but far quicker: it takes all the corrections that have come, and gives no edges."""
        peeked = self._handle.peek_shots(timeout)
        if peeked is None:
            self._check_finished(timeout)
            return None
        fields, end, receipt, gaps = peeked
        predictions = Predictions(*fields, Position(*end), receipt, gaps)
        return predictions if self._handle.take else None

    def __iter__(self) -> Iterator[Correction]:
        return iter(self.read, None)

    def confirm(self, correction: Correction | Predictions, state: bytes = b"") -> None:
        """Starts to save a cursor after `correction`, together with `state`, such as a tally.

        After a crash, the next consumer gets the last pair that was saved, so nothing is counted twice. The
        cluster discards what lies before the cursor: a consumer that never confirms will stop its producer.

        It doesn't wait, except in a `multiprocessing` worker that is outside this consumer's `with` block.
        """
        self._handle.confirm(correction._receipt, bytes(memoryview(state)))  # Any bytes-like state will do.
        if self._is_in_worker and not self._open_blocks:
            self.flush()

    def flush(self, timeout: float | None = None) -> None:
        """Waits until the last cursor is saved, or raises `TimeoutError`."""
        if not self._handle.flush(timeout):
            raise TimeoutError(f"the cursor wasn't saved in {timeout} s")

    def _check_finished(self, timeout: float | None) -> None:
        if not self.finished:
            obstacle = self._handle.obstacle()
            raise TimeoutError(f"no correction came in {timeout} s" + (obstacle and f": {obstacle}"))
