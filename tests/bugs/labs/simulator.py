"""Runs a test of the cluster's simulator that is disabled because it shows a known issue."""

import subprocess
from pathlib import Path

SIM_TEST = Path(__file__).parents[3] / "build/src/sim/sim_test"


def run_disabled(test: str) -> None:
    command = [str(SIM_TEST), "--gtest_also_run_disabled_tests", f"--gtest_filter={test}"]
    output = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    if "[ RUN " not in output:
        raise LookupError(f"the simulator has no test {test}")
    assert "[  PASSED  ] 1 test." in output, output
