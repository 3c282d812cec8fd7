"""Files of d noisy rounds, and then data noise and a perfect round, get their suppression factor, as in c689fd7a.

CONTROL=1 has no noise before the perfect round.
"""

import json
import os

from common import TMP, command, sweep

for d in (3, 5, 7):
    qubits, n = " ".join(map(str, range(d))), d - 1
    checks = " ".join(f"Z{i}*Z{i + 1}" for i in range(n))
    detectors = "".join(f"DETECTOR({i}, 0) rec[{i - n}] rec[{i - 2 * n}]\n" for i in range(n))
    first = "".join(f"DETECTOR({i}, 0) rec[{i - n}]\n" for i in range(n))
    (TMP / f"d={d}.stim").write_text(f"""R {qubits}
        MPP {checks}
        {first}
        REPEAT {d} {{
            SHIFT_COORDS(0, 1)
            X_ERROR(0.04) {qubits}
            MPP(0.04) {checks}
            {detectors}
        }}
        X_ERROR({0 if os.environ.get("CONTROL") == "1" else 0.04}) {qubits}
        SHIFT_COORDS(0, 1)
        MPP {checks}
        {detectors}
        M 0
        OBSERVABLE_INCLUDE(0) rec[-1]""")
sweep('circuit = "*.stim"\nmetadata = "auto"\nmax_errors = 100')
summary = json.loads(command("analyze", "out", "--json").stdout)
assert summary["suppression"], summary["unsupported"][0]["reason"]
