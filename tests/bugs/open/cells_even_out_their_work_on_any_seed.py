"""Simulated cells even out their work within their tests' limits on these seeds too.

CONTROL=1 runs the tests' own seed.
"""

import os
import subprocess
from pathlib import Path

BUILT = Path(__file__).parents[3] / "build/src"
CASES = [("job/job_test", "FiveCells.*", seed) for seed in (1, 2, 3)]
CASES.append(("sim/sim_test", "Seeds/FiveRacks.*/0", 505))

for program, tests, seed in CASES:
    os.environ["SEAMGRID_FIRST_SEED"] = "0" if os.environ.get("CONTROL") == "1" else str(seed)
    command = [BUILT / program, f"--gtest_filter={tests}"]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    if "[ RUN " not in done.stdout:
        raise LookupError(f"there is no test {tests}")
    assert done.returncode == 0, f"seed {seed}: {done.stdout}"
