"""What devices and programs share: reading updates, and saving."""

import asyncio
import os
import time
import weakref
from collections.abc import AsyncIterator, Callable, Iterator
from typing import NamedTuple, TypeVar, get_args

import numpy as np
from numpy.typing import NDArray

from seamgrid import _core
from seamgrid._saving import SavedOnLeaving, is_worker, save_at_exit
from seamgrid.producer import BacklogFull, WhenFull

_Result = TypeVar("_Result")


class Outcome(NamedTuple):
    """What one use of a program's block adds to an observable: the parity of its measurements, corrected."""

    block: int  #: Its number in the shot.
    observable: int
    value: bool


class Update:
    """What the corrections of some more rounds of a shot have shown."""

    def __init__(self, update: _core.Update, num_observables: int) -> None:
        self.shot = update.shot
        self.round = update.round  #: The first of those rounds, within the shot.
        self.rounds = update.rounds
        self.completes_shot = update.completes_shot  #: The shot ends here, and all its observables are final.
        self.sealed = update.sealed  #: The shot was ended here, unfinished.
        #: No errors of the model explain these rounds, or earlier ones. No further observable becomes final.
        self.failed = update.failed
        self._update = update
        self._count = num_observables

    @property
    def observables(self) -> NDArray[np.bool_]:
        """The parity of each observable's measurements, corrected. False unless it is `final`."""
        return self._update.observables(self._count)

    @property
    def final(self) -> NDArray[np.bool_]:
        """For each observable, whether no later round can change it."""
        return self._update.final(self._count)

    @property
    def prediction(self) -> NDArray[np.bool_]:
        """The observables that the shot's corrections have flipped so far."""
        return self._update.prediction(self._count)

    @property
    def outcomes(self) -> list[Outcome]:
        """Those of a program that have now become final. Its observables are their sums."""
        return [Outcome(*each) for each in self._update.outcomes()]

    @property
    def edges(self) -> NDArray[np.int64]:
        """These rounds' correction: rows of two detectors, numbered in the shot, or of one and -1."""
        return self._update.edges()

    def __repr__(self) -> str:
        bits = "".join(
            "01"[int(bit)] if final else "?" for bit, final in zip(self.observables, self.final, strict=True)
        )
        ending = ", failed" * self.failed + ", sealed" * self.sealed
        return f"<seamgrid.Update of shot {self.shot} to round {self.round + self.rounds}: {bits}{ending}>"


def _save_quietly(handle: _core.DeviceStream, process: int) -> None:
    if process == os.getpid():
        handle.save(already_raising=True)


def blocks_when_full(when_full: WhenFull) -> bool:
    if when_full not in get_args(WhenFull):
        raise _core.Error(f"when_full is {when_full!r}; expected 'block' or 'raise'")
    return when_full == "block"


class DeviceStream(SavedOnLeaving):
    """Both ends of a stream of measurements. One thread or task may append while another reads.

    Iterating, also with `async for`, gives each update until the stream is closed. Leaving its `with` block
    without an exception also confirms the last update.
    """

    _handle: _core.DeviceStream

    def _adopt(self, handle: _core.DeviceStream, num_observables: int, blocks: bool) -> None:
        self.num_observables = num_observables
        self._handle = handle
        self._blocks = blocks
        self._is_in_worker = is_worker()
        self._is_awaited = False
        self._undelivered: list[_core.Update] = []  # One, if Ctrl-C ended its read.
        save_at_exit()
        weakref.finalize(self, _save_quietly, handle, os.getpid())

    @property
    def state(self) -> bytes:
        """The last that was given to `confirm`, here or by an earlier device."""
        return self._handle.state()

    @property
    def finished(self) -> bool:
        """Whether the stream is closed, and all of it has been read."""
        return not self._undelivered and self._handle.finished()

    def poll(self) -> Update | None:
        """The next update if it is ready, and otherwise None."""
        return self._next(0)

    def read(self, timeout: float | None = None) -> Update | None:
        """The next update, or None once the stream is finished. Raises `TimeoutError`.

        In process, this call does the decoding. Like `poll`, it first confirms the update before.
        """
        update = self._next(timeout)
        if update is None and not self.finished:
            raise TimeoutError(f"no update came in {timeout} s")
        return update

    async def read_async(self) -> Update | None:
        """`read` for asyncio. If it is cancelled, as by a timeout, it takes nothing."""
        return await self._when_ready(self.poll)

    async def _when_ready(self, attempt: Callable[[], _Result | None]) -> _Result | None:
        """None once the stream is finished. If `attempt` gives None, it must have read all that was ready."""
        if self._is_awaited:
            raise _core.Error("another task is already waiting for this device's next update")
        loop, descriptor = asyncio.get_running_loop(), self._handle.descriptor()
        while (result := attempt()) is None and not self.finished:
            readable = asyncio.Event()
            loop.add_reader(descriptor, readable.set)
            self._is_awaited = True
            try:
                await readable.wait()
            finally:
                self._is_awaited = False
                loop.remove_reader(descriptor)
        return result

    def __iter__(self) -> Iterator[Update]:
        return iter(self.read, None)

    async def __aiter__(self) -> AsyncIterator[Update]:
        while update := await self.read_async():
            yield update

    def confirm(self, state: bytes) -> None:
        """Starts to save that the last update has been dealt with, together with up to 2,048 bytes.

        A device that opens the stream again gets the last pair that was saved, so a tally counts each once.
        """
        if self._undelivered:
            raise _core.Error("a read was interrupted, so read again before confirming")
        self._handle.confirm(bytes(memoryview(state)))  # Any bytes-like state will do.
        if self._is_in_worker and not self._open_blocks:
            self._handle.flush_cursor()

    def flush(self, timeout: float | None = None) -> None:
        """Waits until all whole rounds and the last confirmation are saved, or raises `TimeoutError`."""
        if not self._handle.flush(timeout):
            raise self._timed_out(timeout)

    def seal(self, timeout: float | None = None) -> None:
        """Ends the shot under way, unfinished. Its whole rounds are corrected.

        After an error has said that they have no room, it drops the unsaved ones. Go on from `position`.
        """
        start = time.monotonic()
        is_sealed = self._handle.seal(timeout)
        if timeout is None:
            self._appended(None)
        elif is_sealed and self._is_in_worker:
            is_sealed = self._handle.flush(timeout - (time.monotonic() - start))
        if not is_sealed:
            raise TimeoutError(f"the seal wasn't acknowledged in {timeout} s")

    def close(self, timeout: float | None = None) -> None:
        """Seals any shot under way, and ends the stream for good. Its updates stay readable."""
        if not self._handle.close(timeout):
            raise self._timed_out(timeout)

    def __exit__(self, exception_type: type[BaseException] | None, *others: object) -> None:
        if exception_type is None and not self._undelivered:
            self._handle.confirm(self.state)
        super().__exit__(exception_type, *others)

    def _next(self, timeout: float | None) -> Update | None:
        # Python looks for Ctrl-C after a call. So one call both reads and stores, and none follows the `del`.
        if not self._undelivered:
            self._undelivered.extend(filter(None, map(self._handle.read, [timeout])))
        if not self._undelivered:
            return None
        update = Update(self._undelivered[0], self.num_observables)
        del self._undelivered[0]
        return update

    def _appended(self, refusal: _core.Refusal | None) -> None:
        if refusal:
            raise BacklogFull(refusal.first_round, refusal.bound, refusal.retry_after)
        if self._is_in_worker and self._blocks:
            self.flush()
        elif self._is_in_worker:
            self._handle.flush_unless_stuck()

    def _timed_out(self, timeout: float | None) -> TimeoutError:
        return TimeoutError(
            f"after {timeout} s, the stream is saved up to the position {self._handle.acknowledged()}"
        )
