"""Floquet files whose length is a fixed multiple of d get their fit per shot, though they state no rounds."""

import json
import os
from common import TMP, command, sweep
from floquet_circuits import floquet

for size in (6, 9, 12):
    floquet(size, 2 if os.environ.get("CONTROL") else size // 3, 0.005, 1).to_file(
        TMP / f"d={size},p=0.005.stim"
    )
sweep('circuit = "*.stim"\nmetadata = "auto"\nmax_errors = 20', "--plots=false")
command("analyze", "out")
fits = json.loads((TMP / "out/analysis/analysis.json").read_text())
assert fits["suppression"], fits["unsupported"][0]["reason"]
