"""`collect` with every name of `seamgrid.sinter.decoders()` gives rows that count each shot once.

CONTROL=1 gives only the names that c689fd7a had.
"""

import os
from collections import Counter

import sinter
import stim
from common import TMP, command

import seamgrid.sinter

custom = seamgrid.sinter.decoders()
names = [name for name in custom if os.environ.get("CONTROL") != "1" or name.endswith("-2")]
circuit = stim.Circuit.generated(
    "surface_code:rotated_memory_z", distance=3, rounds=3, after_clifford_depolarization=0.01
)
task = sinter.Task(circuit=circuit, json_metadata={"d": 3})
rows = seamgrid.collect([task], decoders=names, custom_decoders=custom, max_shots=1000)
(TMP / "rows.csv").write_text("\n".join([sinter.CSV_HEADER, *(row.to_csv_line() for row in rows), ""]))
shots = Counter()
for row in sinter.read_stats_from_csv_files(TMP / "rows.csv"):
    shots[row.decoder] += row.shots
done = command("analyze", "rows.csv", "--json", check=False)
assert set(shots.values()) == {1000}, f"1000 shots were drawn, but sinter reads {dict(shots)}. {done.stderr}"
assert done.returncode == 0, done.stderr
