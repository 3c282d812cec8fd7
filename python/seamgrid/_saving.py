"""Saving what producers and consumers have taken, at the end of a `with` block and of the process."""

import atexit
import functools
import multiprocessing.util
import os
import signal
import sys
import threading
from typing import Any, NoReturn, Protocol, Self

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
    """A forked worker ends by `os._exit`, and a pool that is left ends its workers by SIGTERM."""
    _core.save_streams_on_sigterm()
    _save_before_os_exit()
    _keep_saving_at_default_action()
    # Its own finalizers may append, or end the run of finalizers by exiting.
    for priority in (0, -sys.maxsize):
        multiprocessing.util.Finalize(None, _save_after_threads, exitpriority=priority)
    if multiprocessing.util.is_exiting():
        atexit.register(_core.save_all_streams)


def _save_after_threads() -> None:
    """Older Pythons wait for a worker's threads, which may still append, only after its finalizers."""
    others = set(threading.enumerate()) - {threading.current_thread()}
    if any(each.is_alive() and not each.daemon for each in others):
        atexit.register(_core.save_all_streams)  # A spawned worker ends by that, and not by `os._exit`.
    else:
        _core.save_all_streams()


@functools.cache  # A forked child inherits the wrapper.
def _save_before_os_exit() -> None:
    """That call is the only step that follows all of a worker's finalizers and threads, in every Python."""
    os_exit = os._exit

    def save_and_exit(status: int) -> NoReturn:
        try:
            if multiprocessing.util.is_exiting():
                _core.save_all_streams()
        finally:
            os_exit(status)

    os._exit = save_and_exit


class _DefaultAction(int):
    """It reads as `SIG_DFL`, but Python sets it as a handler. So SIGTERM is never left without one."""

    def __call__(self, *_: object) -> None:
        _core.take_over_sigterm()
        signal.raise_signal(signal.SIGTERM)


@functools.cache
def _keep_saving_at_default_action() -> None:
    """Python takes our handler of SIGTERM for the default action, so setting that must bring it back."""
    builtin: Any = sys.modules["_signal"]  # `signal.signal` looks here on each call, however it was imported.
    set_handler = builtin.signal

    def set_handler_or_ours(number: int, handler: object, /) -> object:
        if number != signal.SIGTERM or handler != signal.SIG_DFL:
            return set_handler(number, handler)
        old = set_handler(number, _DefaultAction(signal.SIG_DFL))
        _core.take_over_sigterm()
        return old

    builtin.signal = set_handler_or_ours
