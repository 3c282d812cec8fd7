"""Runs a test of a simulator that is disabled because it shows a known issue."""

import subprocess
from pathlib import Path

BUILT = Path(__file__).parents[3] / "build/src"


def run_disabled(test: str, module: str = "sim") -> None:
    command = [
        str(BUILT / module / f"{module}_test"),
        "--gtest_also_run_disabled_tests",
        f"--gtest_filter={test}:{test.replace('DISABLED_', '')}",  # A fix enables it.
    ]
    output = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    if "[ RUN " not in output:
        raise LookupError(f"the simulator has no test {test}")
    assert "[  PASSED  ] 1 test." in output, output
