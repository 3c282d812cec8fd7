"""Sums up the lines that stage-times.patch logs: python stage_times.py LOG..."""

import sys
from collections import defaultdict
from pathlib import Path
from statistics import median

rows = defaultdict(list)
for name in sys.argv[1:]:
    for line in Path(name).read_text(errors="replace").splitlines():
        if " STAGE " in line:
            stage, *numbers = line.split(" STAGE ")[1].split()
            rows[stage].append([float(number) for number in numbers])
print(f"{'medians over threads and spans of 5 s':40}{'count':>7}{'mean':>7}{'p50':>7}{'p99':>7}")
for stage, spans in sorted(rows.items()):
    count, *times = (median(column) for column in zip(*spans, strict=True))
    print(f"{stage:40}{count:7.0f}", *(f"{each:6.2f}" for each in times))
