"""Writes two sweeps' results, `appended` and `taken-in`. Run it with 843e18f's Python and `seamgrid` program.

To both, sinter has appended rows of the sweep's own points and of another decoder's. In `taken-in` the sweep
has since run again, and then one more row has come.
"""

import os
import shutil
import subprocess
import tempfile
from dataclasses import replace
from pathlib import Path

import sinter

HERE = Path(__file__).resolve().parent
FIRST = HERE.with_name("sweep-v3")


def append(out: Path, *rows: sinter.TaskStats) -> None:
    with open(out / "stats.csv", "a") as file:
        for row in rows:
            print(row.to_csv_line(), file=file)


with tempfile.TemporaryDirectory() as scratch:
    os.chdir(scratch)
    appended = Path(shutil.copytree(FIRST, "appended"))
    ours = next(
        row for row in sinter.read_stats_from_csv_files(FIRST / "stats.csv") if row.json_metadata.get("file")
    )
    more = replace(ours, shots=70, errors=19, seconds=0.5)
    append(appended, more, replace(ours, decoder="pymatching", strong_id="ab" * 32, shots=900, errors=240))

    taken_in = Path(shutil.copytree(appended, "taken-in"))
    workload = taken_in / "more.toml"
    workload.write_text((FIRST / "workload.toml").read_text().replace("= 500", "= 800"))
    subprocess.run(["seamgrid", "sweep", workload, "--out", taken_in], check=True)
    workload.unlink()
    append(taken_in, replace(more, shots=30, errors=7))

    for out in appended, taken_in:
        shutil.copytree(out, HERE / out.name, ignore=shutil.ignore_patterns("*.png", "*.pdf"))
