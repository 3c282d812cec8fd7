"""A machine that is neither well nor dead keeps none of a job's streams."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

import grey_job


@pytest.mark.skipif(os.geteuid() != 0, reason="it makes a network for each machine")
@pytest.mark.parametrize("fault", grey_job.FAULTS)
def test_streams_leave_a_machine_with(fault: str, open_path: Path) -> None:
    subprocess.run([sys.executable, grey_job.__file__, fault, open_path], check=True, timeout=400)
