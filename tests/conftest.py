"""Fixtures for the end-to-end tests."""

import os
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
PROGRAM = Path(os.environ.get("SEAMGRID_PROGRAM", ROOT / "build" / "seamgrid"))

Run = Callable[..., subprocess.CompletedProcess[str]]


@pytest.fixture(scope="session")
def seamgrid() -> Run:
    """Runs the program, and fails the test if it fails, unless `check=False`."""

    def run(*arguments: object, check: bool = True, stdin: str = "") -> subprocess.CompletedProcess[str]:
        command = [PROGRAM, *map(str, arguments)]
        done = subprocess.run(command, input=stdin, capture_output=True, text=True, timeout=600)
        assert not check or done.returncode == 0, done.stderr
        return done

    return run


@pytest.fixture(scope="session")
def cluster_file(seamgrid: Run, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    """Three local nodes, shared by all tests that don't harm them."""
    folder = tmp_path_factory.mktemp("cluster")
    try:
        seamgrid("up", "--nodes", 3, "--dir", folder)
        yield folder / "cluster.toml"
    finally:
        seamgrid("down", "--dir", folder, check=False)
