"""Saving what producers and consumers have taken, at the end of a `with` block and of the process."""

import atexit
import functools
import multiprocessing.util
import os
import threading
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

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        self._handle.save(already_raising=exception_type is not None)


def save_at_exit() -> None:
    """Sees that this process saves its streams while Ctrl-C still works, even if their objects outlive it."""
    _register(os.getpid())


@functools.cache
def _register(_process: int) -> None:
    if multiprocessing.parent_process() is None:
        atexit.register(_core.save_all_streams)
    else:  # A forked worker ends without running `atexit`.
        multiprocessing.util.Finalize(None, _save_after_threads, exitpriority=0)
        if multiprocessing.util.is_exiting():
            _save_after_threads()


def _save_after_threads() -> None:
    """A worker runs its finalizers first, and then waits for its threads, which may still append."""
    if _awaited_threads() == [threading.main_thread()] == [threading.current_thread()]:
        _core.save_all_streams()
    else:
        _Saver(name="seamgrid-saver", daemon=False).start()


class _Saver(threading.Thread):
    def run(self) -> None:
        while threads := _awaited_threads():
            threads[0].join()
        _core.save_all_streams()


def _awaited_threads() -> list[threading.Thread]:
    threads = threading.enumerate()
    return [each for each in threads if each.is_alive() and not each.daemon and not isinstance(each, _Saver)]
