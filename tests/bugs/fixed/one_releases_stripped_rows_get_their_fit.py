"""Two bare files of this release get a fit, though one has lost its labels."""

import json
import os
from collections import Counter
import sinter
import stim
from common import TMP, command, sweep

for d in (3, 5):
    stim.Circuit.generated(
        "repetition_code:memory", distance=d, rounds=3, after_clifford_depolarization=0.03
    ).to_file(TMP / f"d={d}.stim")
    _, (row,) = sweep(
        f'circuit = "d={d}.stim"\nmetadata = "auto"\nrounds_per_shot = 3\nmax_errors = 50',
        "--plots=false",
        out=str(d),
    )
    if d == 3 and not os.environ.get("CONTROL"):
        row = row.with_edits(custom_counts=Counter())
    (TMP / f"{d}.csv").write_text(f"{sinter.CSV_HEADER}\n{row.to_csv_line()}\n")
found = json.loads(command("analyze", "3.csv", "5.csv", "--json").stdout)
assert found["suppression"], found["unsupported"][0]["reason"]
