"""A larger row that takes the place of a sweep's own is added to its shots, or else set aside."""

import os

from common import TMP, sweep

ENTRY = "distance = 3\np_bulk = 0.003\nrounds_per_shot = 10\nmax_shots = {}"
sweep(ENTRY.format(1000))
sweep(ENTRY.format(500 if os.environ.get("CONTROL") else 50000), out="bob")
(TMP / "out/stats.csv").write_text((TMP / "bob/stats.csv").read_text())
_, (row,) = sweep(ENTRY.format(1000))
assert row.shots == (1000 if (TMP / "out/unread-stats.csv").exists() else 51000), row.shots
