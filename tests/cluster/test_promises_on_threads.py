"""A few of the quick faults, on nodes with the threads of a large, busy machine."""

from pathlib import Path

from faults.checker import check
from faults.hosts import Loopback
from faults.record import read_record
from faults.runner import run_faults
from faults.scenarios import FAULTS
from sweeping import SMALL, Sweep


def test_the_promises_hold_with_threads_for_sockets_and_the_pool(tmp_path: Path) -> None:
    load = Sweep(tmp_path, {**SMALL, "count": 8, "rate": 1000}, seconds=1).workload
    faults = [FAULTS[name] for name in ("pause:3", "kill-units:2", "leave-tail:2")]
    folder = run_faults(
        Loopback(tmp_path),
        faults,
        seed=1,
        hold_s=1,
        workload=load,
        scale=1,
        job_timeout_s=1200,
        all_threads=True,
    )
    assert [str(violation) for violation in check(folder, read_record(folder))] == []
