"""Ways to spoil a stopped node's directory, or a part of it."""

import os
import random
import shutil
import subprocess
from pathlib import Path

#: The folder of each, in a node's directory.
PARTS = {"disk": "", "journal": "journal", "etcd": "control/etcd"}


def _written_files(part: Path) -> list[tuple[Path, int]]:
    """Each with its length, less the zeros that were reserved at its end."""
    files = (file for file in sorted(part.rglob("*")) if file.is_file())
    return [(file, length) for file in files if (length := len(file.read_bytes().rstrip(b"\0")))]


def copy_directory(source: Path, target: Path) -> None:
    subprocess.run(["cp", "--archive", "--sparse=always", source, target], check=True)


def empty(part: Path, _old: Path, _rng: random.Random) -> None:
    shutil.rmtree(part)


def old(part: Path, old_copy: Path, _rng: random.Random) -> None:
    shutil.rmtree(part)
    shutil.copytree(old_copy, part)


def rolled_back(disk: Path, snapshot: Path) -> None:
    """As a whole disk goes back: nothing shows that the files are copies."""
    shutil.rmtree(disk, ignore_errors=True)
    copy_directory(snapshot, disk)
    for segment in disk.glob("journal/*.segment"):
        segment.touch()


def truncated(part: Path, _old: Path, rng: random.Random) -> None:
    files = _written_files(part)
    for file, length in rng.sample(files, rng.randint(1, len(files))):
        os.truncate(file, rng.randrange(length))


def flipped(part: Path, _old: Path, rng: random.Random) -> None:
    for file, length in _written_files(part):
        with file.open("r+b") as opened:
            for offset in rng.choices(range(length), k=rng.choice([1, 10, 100])):
                byte = os.pread(opened.fileno(), 1, offset)[0]
                os.pwrite(opened.fileno(), bytes([byte ^ 1 << rng.randrange(8)]), offset)


HARMS = [empty, old, truncated, flipped]
