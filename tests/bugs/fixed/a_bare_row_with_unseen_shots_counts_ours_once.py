"""A sweep's shots count once, though they come back without labels, summed with shots that it never saw."""

import os
from collections import Counter
from common import TMP, sweep

ENTRY = "distance = 3\np_bulk = 0.003\nrounds_per_shot = 3\nmax_shots = 1000"
(ours,), (theirs,) = (sweep(ENTRY, "--plots=false", out=out)[1] for out in ("out", "theirs"))
both = ours + theirs
with (TMP / "out/stats.csv").open("a") as stats:
    print(
        (both if os.environ.get("CONTROL") else both.with_edits(custom_counts=Counter())).to_csv_line(),
        file=stats,
    )
_, (row,) = sweep(ENTRY, "--plots=false")
assert row.shots <= 2000, f"{row.shots} shots, of which 2000 were drawn"
