"""One sweep of one Floquet family under one rule gets a fit over all its distances."""

import json
import os
from common import TMP, command, sweep
from floquet_circuits import floquet

for size in (6, 9) if os.environ.get("CONTROL") else (3, 6):
    floquet(size, 3, 0.002, 1).to_file(TMP / f"d={size},p=0.002.stim")
_, rows = sweep(
    'circuit = "*.stim"\nmetadata = "auto"\nmax_errors = 20\nmax_shots = 1000000', "--plots=false"
)
print([(row.decoder, row.errors, row.shots) for row in rows])
command("analyze", "out")
fits = json.loads((TMP / "out/analysis/analysis.json").read_text())
assert fits["suppression"], [each["reason"] for each in fits["unsupported"]]
