"""A rule's rows of one task add up and get their fit, though it was compared in one call and alone in the next.

CONTROL=1 compares it in both calls.
"""

import json
import os

import sinter
from common import TMP, command

import seamgrid
from seamgrid.circuits import modular_memory

both = ["correlated", "plain"]
tasks = [
    sinter.Task(
        circuit=modular_memory(distance=d, rounds=d, p_bulk=0.003, modules=(1, 1)),
        json_metadata={"d": d, "rounds": d},
    )
    for d in (3, 5)
]
rows = seamgrid.collect(tasks, decoders=both, max_errors=100)
rows += seamgrid.collect(
    tasks, decoders=both if os.environ.get("CONTROL") == "1" else ["plain"], max_errors=100
)
(TMP / "all.csv").write_text("\n".join([sinter.CSV_HEADER, *(row.to_csv_line() for row in rows)]) + "\n")
summary = json.loads(command("analyze", "all.csv", "--json").stdout)
assert any("plain" in fit["of"] for fit in summary["suppression"]), summary["unsupported"]
