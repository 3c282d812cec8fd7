"""`recover` ends in the schedule of restores with seed 91113, which replaces a machine and gives one id to two streams.

CONTROL=1 runs the next seed.
"""

import subprocess
from pathlib import Path

from admin_lab import CONTROL, TMP

seed = "91114" if CONTROL else "91113"
faults = Path(__file__).resolve().parents[3] / "scripts" / "faults"
subprocess.run(
    [faults, "restores", "--out", TMP / "out", "--seeds", seed, seed, "--change_machines"], check=True
)
