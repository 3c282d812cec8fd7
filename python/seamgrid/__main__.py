"""Runs the `seamgrid` program that the package carries."""

import os
import signal
import sys
from pathlib import Path

PROGRAM = Path(__file__).parent / "bin" / "seamgrid"


def environment() -> dict[str, str]:
    return {
        # A sweep builds its circuits and plots with the Python that has this package.
        "SEAMGRID_PYTHON": sys.executable,
        **os.environ,
        # Nodes use the wheel's etcd, unless the machine has one that is new enough.
        "PATH": os.pathsep.join([*os.get_exec_path(), str(PROGRAM.parent)]),
    }


def main() -> None:
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)  # Python ignores it, and the program would inherit that.
    os.execve(PROGRAM, [str(PROGRAM), *sys.argv[1:]], environment())


if __name__ == "__main__":
    main()
