"""Usage: report.py PROGRAM ARGUMENTS... Traces `bench distance` at d=51, and prints medians in µs."""

import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np

HEADER = (Path(__file__).parent / "trace.h").read_text()
STEPS, MARKS = (re.findall(r"k(\w+),", line) for line in re.findall(r"enum \w+ (.*)", HEADER))
POOL = 999

with tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
    command = [sys.argv[1], "bench", "distance", "--json", "--distances", "51", *sys.argv[2:]]
    point = json.loads(subprocess.check_output(command, env=os.environ | {"SG_TRACE": file.name}))[0]
    records = np.fromfile(file.name, np.int64).reshape(-1, 2 + len(MARKS) + len(STEPS))[1:]
megahertz = float(re.findall(r"cpu MHz\s*: (\S+)", Path("/proc/cpuinfo").read_text())[0])
records = records[np.argsort(records[:, 2])]
units = point["grid_units"]
starts = np.flatnonzero(records[:, 0] == POOL)
windows = np.array([records[i : i + units + 1] for i in starts[:-1][np.diff(starts) == units + 1]])
windows = windows[len(windows) // 2 :]
marks = (windows[:, :, 2 : 2 + len(MARKS)] - windows[:, :1, 2:3]) / megahertz
steps = np.median(windows[:, 2:-1, 2 + len(MARKS) :].mean(axis=1), axis=0) / megahertz
pool, first, last = (np.median(m, axis=0) for m in (marks[:, 0], marks[:, 1:].min(1), marks[:, 1:].max(1)))
print(
    f"{point['p_bulk']} on {units}: {pool[-1]:.1f}, queued {pool[1]:.1f}, heard {pool[-2]:.1f},",
    f"strides {np.median(windows[:, 1:, 1]):.0f}, busy {steps.sum() - steps[STEPS.index('Wait')]:.1f}",
)
print(*(f"{name} {a:.0f}-{b:.0f}" for name, a, b in zip(MARKS, first, last, strict=True)))
print(*(f"{name} {time:.1f}" for name, time in zip(STEPS, steps, strict=True)))
