"""Saving what producers and consumers have taken, at the end of a `with` block and of the process.

A `multiprocessing` worker has no end to rely on: a pool that is left terminates it, and a forked one leaves
by `os._exit`. So a worker leaves nothing to save, and its calls return only once they are acknowledged.
"""

import atexit
import functools
import multiprocessing.util
import os
import sys
from typing import Protocol, Self

from seamgrid import _core


class _Saves(Protocol):
    def save(self, *, already_raising: bool) -> None: ...


class SavedOnLeaving:
    """Leaving its `with` block waits until all that was taken is saved, and neither seals nor closes.

    If that makes no progress for 10 s, it raises `seamgrid.Error`, which says what isn't saved. While another
    exception is under way, it says so on standard error instead.
    """

    _handle: _Saves
    _open_blocks = 0

    def __enter__(self) -> Self:
        self._open_blocks += 1
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        self._open_blocks -= 1
        self._handle.save(already_raising=exception_type is not None)


def is_worker() -> bool:
    """A worker that is still importing its modules has no parent yet."""
    is_importing = getattr(multiprocessing.current_process(), "_inheriting", False)
    return is_importing or multiprocessing.parent_process() is not None


def save_at_exit() -> None:
    """Sees that this process saves its streams while Ctrl-C still works, even if their objects outlive it."""
    _register(os.getpid())


@functools.cache
def _register(_process: int) -> None:
    atexit.register(_core.save_all_streams)
    sys.addaudithook(_core.save_before_exec)
    if is_worker():  # It must still say what it held back, such as a part of a round.
        multiprocessing.util.Finalize(None, _core.save_all_streams, exitpriority=0)
