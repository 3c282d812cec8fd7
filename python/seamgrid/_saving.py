"""Saving what producers and consumers have taken, at the end of a `with` block and of the process."""

import atexit
import functools
import multiprocessing.util
import os
import sys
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
def _register(process: int) -> None:
    if multiprocessing.parent_process() is not None:
        _register_in_worker()
        return
    atexit.register(_core.save_all_streams)
    if getattr(multiprocessing.current_process(), "_inheriting", False):
        # A worker is importing its modules. It will drop its finalizers before it runs.
        _core.save_streams_on_sigterm()

        def on_start(_: object) -> None:
            if os.getpid() == process:
                _register_in_worker()

        multiprocessing.util.register_after_fork(_core, on_start)


def _register_in_worker() -> None:
    """A forked worker ends without running `atexit`, and a pool that is left ends its workers by SIGTERM."""
    _core.save_streams_on_sigterm()
    # Its own finalizers may append, or end the run of finalizers by exiting.
    for priority in (0, -sys.maxsize):
        multiprocessing.util.Finalize(None, _save_after_threads, exitpriority=priority)
    if multiprocessing.util.is_exiting():
        _save_after_threads()


def _save_after_threads() -> None:
    """A worker may wait for its threads, which may still append, only after it has run its finalizers.

    Newer Pythons wait first. Their main thread then counts as ended, and they await no further thread.
    """
    main = threading.main_thread()
    if threading.current_thread() is main and (not main.is_alive() or _awaited_threads() == [main]):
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
