"""What the wheel brings along for a glibc before 2.30."""

import subprocess
from pathlib import Path

from harness import TESTS


def test_a_clock_that_is_set_back_pauses_no_loop(tmp_path: Path) -> None:
    source = TESTS / "old_glibc_waits.cc"
    subprocess.run(["c++", "-std=c++20", "-pthread", source, "-o", tmp_path / "waits"], check=True)
    subprocess.run([tmp_path / "waits"], check=True, timeout=30)
