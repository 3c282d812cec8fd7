"""A Floquet comparison that c689fd7a began gives both rules all their shots when it is extended."""

import os
import subprocess
import sys
from pathlib import Path
from common import TMP
from floquet_circuits import floquet

floquet(6, 2, 0.005, 1).to_file(TMP / "c.stim")


def collect(python, shots):
    code = f"""import seamgrid, sinter
for row in seamgrid.collect([sinter.Task(circuit_path="c.stim")], decoders=["correlated", "plain"], max_shots={shots}, out="out"):
    print(row.decoder, row.shots)"""
    path = f"{Path(python).parent}:{os.environ['PATH']}"
    return subprocess.run(
        [python, "-c", code],
        cwd=TMP,
        env=os.environ | {"PATH": path},
        check=True,
        stdout=subprocess.PIPE,
        text=True,
    ).stdout.split()


collect(
    sys.executable if os.environ.get("CONTROL") else os.environ["FOURTH_RELEASE"] + "/.venv/bin/python", 9000
)
rows = collect(sys.executable, 10000)
assert rows[1] == rows[3] == "10000", rows
