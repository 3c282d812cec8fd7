"""`analyze` doesn't add a bare copy of a sweep's stats.csv to a later one."""

import os
import shutil

from common import TMP, command, sweep

for shots in (1000, 3000):
    sweep(f"distance = 3\np_bulk = 0.003\nrounds_per_shot = 10\nmax_shots = {shots}")
    shutil.copy(TMP / "out/stats.csv", TMP / f"{shots}.csv")
later = "out" if os.environ.get("CONTROL") else "3000.csv"
assert "is a copy" in command("analyze", "1000.csv", later, "--out", "fits", check=False).stderr
