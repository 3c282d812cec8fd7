"""Runs a test of the log's simulator that is disabled because it shows a known issue."""

import subprocess
from pathlib import Path

LOG_TEST = Path(__file__).parents[3] / "build/src/log/log_test"


def run_disabled(test: str) -> None:
    command = [str(LOG_TEST), "--gtest_also_run_disabled_tests", f"--gtest_filter={test}"]
    output = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    assert "[  PASSED  ] 1 test." in output, output
