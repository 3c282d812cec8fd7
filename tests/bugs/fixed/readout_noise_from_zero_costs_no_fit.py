"""Files of d rounds, the last perfect, get their fits, though the sweep of their readout noise starts at 0.

CONTROL=1 starts it at 0.001.
"""

import itertools
import json
import os

from common import TMP, command, sweep

LEAST = 0.001 if os.environ.get("CONTROL") == "1" else 0
for d, p in itertools.product((3, 5, 7), (LEAST, 0.05, 0.1, 0.15, 0.2, 0.25)):
    qubits, n = " ".join(map(str, range(d))), d - 1
    checks = " ".join(f"Z{i}*Z{i + 1}" for i in range(n))
    detectors = "".join(f"DETECTOR({i}, 0) rec[{i - n}] rec[{i - 2 * n}]\n" for i in range(n))
    first = "".join(f"DETECTOR({i}, 0) rec[{i - n}]\n" for i in range(n))
    (TMP / f"d={d},p={p}.stim").write_text(f"""R {qubits}
        MPP {checks}
        {first}
        REPEAT {d - 1} {{
            SHIFT_COORDS(0, 1)
            X_ERROR(0.08) {qubits}
            MPP({p}) {checks}
            {detectors}
        }}
        X_ERROR(0.08) {qubits}
        SHIFT_COORDS(0, 1)
        MPP {checks}
        {detectors}
        M 0
        OBSERVABLE_INCLUDE(0) rec[-1]""")
sweep('circuit = "*.stim"\nmetadata = "auto"\nmax_errors = 3000')
summary = json.loads(command("analyze", "out", "--json").stdout)
print({key: len(each) for key, each in summary.items() if isinstance(each, list)}, summary["unsupported"])
assert summary["thresholds"], summary["unsupported"][0]["reason"]
