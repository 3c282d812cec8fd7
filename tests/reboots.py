"""What a reboot does to a stopped node's machine."""

import contextlib
import os
from pathlib import Path

MILESTONE_BYTES = 16


def reboot(data_dir: Path) -> None:
    """Removes the witness that would show a rollback of that directory. See src/log/storage/witness.h."""
    for witness in Path("/dev/shm").glob("seamgrid-witness-*/*"):
        with contextlib.suppress(FileNotFoundError):  # Other nodes remove old ones.
            if witness.read_bytes()[MILESTONE_BYTES:] == os.fsencode(data_dir.resolve()):
                witness.unlink()
