"""Runs the `seamgrid` program that the package carries."""

import os
import signal
import sys
from pathlib import Path


def main() -> None:
    program = Path(__file__).parent / "bin" / "seamgrid"
    # A sweep builds its circuits and plots with the Python that has this package.
    os.environ.setdefault("SEAMGRID_PYTHON", sys.executable)
    # Nodes use the wheel's etcd, unless the machine has one that is new enough.
    os.environ["PATH"] = os.pathsep.join([*os.get_exec_path(), str(program.parent)])
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)  # Python ignores it, and the program would inherit that.
    os.execv(program, [str(program), *sys.argv[1:]])


if __name__ == "__main__":
    main()
