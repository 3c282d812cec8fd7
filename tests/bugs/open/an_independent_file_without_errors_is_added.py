"""`analyze` adds an independent sweep's CSV file to an extended sweep, though neither had errors."""

import os
import shutil

from common import TMP, command, sweep

ENTRY = "distance = [5, 7]\np_bulk = 0.00001\np_seam = 0.00001\nrounds_per_shot = 10\nmax_shots = {}"
sweep(ENTRY.format(1000))
sweep(ENTRY.format(5000))
sweep(ENTRY.format(1001 if os.environ.get("CONTROL") else 1000), out="bob")
shutil.copy(TMP / "bob/stats.csv", TMP / "bob.csv")
command("analyze", "out", "bob.csv", "--out", "fits")
