"""On glibc before 2.30, a clock that is set back prolongs none of the wheel's waits. CONTROL=1 tries only the loops'."""

import os
import subprocess
from pathlib import Path

from common import TMP

source = Path(__file__).parents[2] / "old_glibc_waits.cc"
subprocess.run(["c++", "-std=c++20", "-pthread", source, "-o", TMP / "waits"], check=True)
kind = [] if os.environ.get("CONTROL") else ["condition"]
assert subprocess.run(["timeout", "10", TMP / "waits", *kind], check=False).returncode == 0
