"""What a node has set aside until absent nodes answer is freed when they do, though it has restarted meanwhile."""

import os
import subprocess
from pathlib import Path

test = (
    "ThatAreAllIntactFreeWhatWasSetAside"
    if os.environ.get("CONTROL") == "1"
    else "DISABLED_FreeWhatAnEarlierRunSetAside"
)
words = [
    Path(__file__).parents[3] / "build/src/log/log_test",
    "--gtest_also_run_disabled_tests",
    f"--gtest_filter=LateWitnesses.{test}",
]
output = subprocess.run(words, capture_output=True, text=True).stdout
if "[ RUN " not in output:
    raise LookupError(f"the log has no test {test}")
assert "[  PASSED  ] 1 test." in output, output
