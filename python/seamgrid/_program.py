"""Runs commands of the `seamgrid` program that the package carries."""

import os
import signal
import subprocess
import sys
import tempfile
import warnings
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from seamgrid.__main__ import PROGRAM, environment
from seamgrid._core import Error

# A Ctrl-C mostly reaches the program too. It takes two within a second for one.
_OWN_SIGNAL_SECONDS = 0.5


def run_program(
    *words: str | Path,
    print_progress: bool = False,
    on_interrupt: Callable[[], None] | None = None,
    **flags: object,
) -> str:
    """Returns its standard output. Its warnings and its failure become Python's. Flags of None are left out.

    Ctrl-C is passed on, and raised. If the program then ends well, any `on_interrupt` is called instead.
    """
    command = [PROGRAM, *words, *(f"--{flag}={value}" for flag, value in flags.items() if value is not None)]
    said: list[str] = []
    with (
        tempfile.TemporaryFile() as output,
        subprocess.Popen(
            command, env=environment(), stdin=subprocess.DEVNULL, stdout=output, stderr=subprocess.PIPE
        ) as process,
    ):

        def follow() -> int:
            for line in process.stderr or ():
                said.append(line.decode(errors="replace").rstrip("\n"))
                if print_progress and said[-1]:
                    print(said[-1], file=sys.stderr, flush=True)
            return process.wait()

        try:
            status = follow()
        except KeyboardInterrupt as interrupt:
            with suppress(subprocess.TimeoutExpired):
                process.wait(_OWN_SIGNAL_SECONDS)
            process.send_signal(signal.SIGINT)
            if status := follow():
                raise
            if on_interrupt is None:
                output.seek(0)  # It may name a job that now runs.
                interrupt.add_note(f"seamgrid {words[0]} has done its work. {os.fsdecode(output.read(1000))}")
                raise
            on_interrupt()
        finally:
            process.terminate()
        output.seek(0)
        printed = os.fsdecode(output.read())
    for line in said:
        if (warning := line.partition("] [warning] ")[2]) and not print_progress:
            warnings.warn(warning, stacklevel=3)
    if status != 0:
        failures = [line for line in printed.splitlines() if line.startswith(("failed ", "checks "))]
        raise Error(
            "\n".join(filter(None, [*said[-20:], *failures])) or f"seamgrid ended with status {status}"
        )
    return printed
