"""Sorting stats.csv keeps all labels of a colleague's combined row, so its shots still count once."""

import csv
import json
import os
import sinter
from common import TMP, sweep

ENTRY = "distance = 3\np_bulk = 0.003\nrounds_per_shot = 3\nmax_shots = 1000"
sweep(ENTRY, "--plots=false")
stats = TMP / "out/stats.csv"
names = list(csv.reader(stats.open()))[1][4:7]


def append(saves):
    """Stands for `sinter combine` of these saves of a colleague's running sweep."""
    labels = {f"run:9007199254740991.1:{10 * i}-{10 * i + 10}": 10 for i in saves}
    with stats.open("a") as file:
        csv.writer(file, lineterminator="\n").writerow(
            [10 * len(saves), len(saves), 0, 500, *names, json.dumps(labels)]
        )


append(range(5000))
sweep(ENTRY, "--plots=false")
header, *lines = stats.read_text().splitlines(keepends=True)
stats.write_text("".join([header, *(lines if os.environ.get("CONTROL") else sorted(lines))]))
print(sweep(ENTRY, "--plots=false")[0].stderr)
append(range(4000, 5000))
_, (row,) = sweep(ENTRY, "--plots=false")
assert row.shots == 51000, f"{row.shots} shots for 51000"
