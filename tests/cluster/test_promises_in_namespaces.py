"""The quick faults that need a network and a disk for each machine."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from faults.checker import check
from faults.hosts import Namespaces, isolate
from faults.record import of_kind, read_record
from faults.runner import run_faults
from faults.scenarios import FAULTS
from harness import TESTS
from sweeping import SMALL, Sweep

NAMES = ["cut:2", "cut-inward:1", "full-disk:2", "full-disk:3"]


@pytest.mark.skipif(
    os.geteuid() != 0 or not os.access("/dev/loop-control", os.W_OK),
    reason="needs namespaces and loop devices",
)
def test_every_promise_holds_through_cut_links_and_full_disks(tmp_path: Path) -> None:
    subprocess.run([sys.executable, "-m", __name__, tmp_path], cwd=TESTS, check=True)
    record = read_record(tmp_path / "record")
    assert [str(violation) for violation in check(tmp_path / "record", record)] == []
    assert len(of_kind(record, "whole")) == len(NAMES)


if __name__ == "__main__":
    isolate()
    directory = Path(sys.argv[1])
    load = Sweep(directory, {**SMALL, "count": 8, "rate": 1000}, seconds=1).workload
    faults = [FAULTS[name] for name in NAMES]
    run_faults(Namespaces(directory), faults, seed=1, hold_s=1, workload=load, scale=1, job_timeout_s=1200)
