"""Reading a stream's corrections."""

from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from seamgrid import _core
from seamgrid._arrays import unpack
from seamgrid._core import Error
from seamgrid._waiting import slices
from seamgrid.model import Model, Position

# A saved state is this version, whether the shot under way has failed, its packed observables so far, and
# then the user's own bytes.
_STATE_VERSION = 1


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
    end: Position  #: Where the next correction starts.

    @property
    def completes_shot(self) -> bool:
        """Whether `observables` is the prediction for a whole shot."""
        return self.end.round == 0 and not self.sealed and not self.failed


@dataclass(frozen=True)
class Cursor:
    """How far a consumer had got, and the state that it saved then."""

    position: Position
    state: bytes


class Consumer:
    """The one reader of a stream, from `Cluster.open_consumer`. Use it from one thread at a time.

    Reading starts at `saved.position`. Iterating gives each correction until the stream is closed.
    """

    def __init__(self, core: _core.Consumer) -> None:
        self.model = Model(core.model())
        self._core = core
        self._unread: deque[_core.Part] = deque()
        self._header_size = 2 + (self.model.num_observables + 7) // 8
        if state := core.saved()[1]:
            if state[0] != _STATE_VERSION or len(state) < self._header_size:
                raise Error(
                    f"the stream's cursor has format {state[0]}, but this package reads {_STATE_VERSION}"
                )
            core.resume(state[2 : self._header_size], bool(state[1]))

    @property
    def saved(self) -> Cursor:
        """The latest cursor that is known to be saved on a majority."""
        position, state = self._core.saved()
        return Cursor(Position._of(position), state[self._header_size :])

    @property
    def finished(self) -> bool:
        """Whether the stream is closed, and all of it has been read."""
        return not self._unread and self._core.finished()

    def read(self, timeout: float | None = None) -> Correction | None:
        """The next correction, or None once the stream is finished. Raises `TimeoutError`."""
        for seconds in slices(timeout):
            if not self._unread and not self._core.finished():
                self._unread.extend(self._core.read(seconds))
            if self._unread:
                return self._to_correction(self._unread.popleft())
            if self._core.finished():
                return None
        raise TimeoutError(f"no correction came in {timeout} s")

    def __iter__(self) -> Iterator[Correction]:
        return iter(self.read, None)

    def confirm(self, correction: Correction, state: bytes = b"") -> None:
        """Starts to save a cursor after `correction`, together with `state`, such as a tally. Never blocks.

        After a crash, the next consumer gets the last pair that was saved, so nothing is counted twice. The
        cluster discards what lies before the cursor: a consumer that never confirms will stop its producer.
        """
        room = _core.MAX_CURSOR_STATE - self._header_size
        if len(state) > room:
            raise Error(f"the state has {len(state)} bytes, but at most {room} can be saved")
        observables = np.packbits(correction.observables, bitorder="little").tobytes()
        end = correction.end
        header = bytes([_STATE_VERSION, correction.failed]) + observables
        self._core.confirm(_core.Position(end.stream_round, end.shot, end.round), header + state)

    def flush(self, timeout: float | None = None) -> None:
        """Waits until the last cursor is saved, or raises `TimeoutError`."""
        if not any(self._core.flush(seconds) for seconds in slices(timeout)):
            raise TimeoutError(f"the cursor wasn't saved in {timeout} s")

    def _to_correction(self, part: _core.Part) -> Correction:
        first = part.first
        edge_counts = np.diff(part.round_starts)
        return Correction(
            shot=first.shot,
            round=first.round_in_shot,
            rounds=len(edge_counts),
            edges=part.edges(),
            edge_rounds=first.round_in_shot + np.repeat(np.arange(len(edge_counts)), edge_counts),
            observables=unpack(np.frombuffer(part.observables, np.uint8), self.model.num_observables),
            sealed=part.sealed,
            failed=part.failed,
            end=Position._of(part.end),
        )
