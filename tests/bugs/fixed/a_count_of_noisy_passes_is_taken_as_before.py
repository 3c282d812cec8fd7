"""A bare length that 0.3.0 took rightly is taken, or the changelog says what to give instead.

N noisy passes, then data noise and a perfect round: the model has N rounds. CONTROL=1 has no noise there.
"""

import os
from pathlib import Path

import stim

import seamgrid


def memory(passes):
    checks = " ".join(f"Z{i}*Z{i + 1}" for i in range(4))
    detectors = (
        "".join(f"DETECTOR({i}, 0) rec[{i - 4}] rec[{i - 8}]\n" for i in range(4)) + "SHIFT_COORDS(0, 1)\n"
    )
    noise = "X_ERROR(0.01) 0 1 2 3 4\n"
    last = "" if os.environ.get("CONTROL") == "1" else noise
    return stim.Circuit(
        f"MPP {checks}\nREPEAT {passes} {{\n{noise}MPP(0.01) {checks}\n{detectors}}}\n"
        f"{last}MPP {checks}\n{detectors}M 0\nOBSERVABLE_INCLUDE(0) rec[-1]"
    )


try:
    device = seamgrid.Device(memory(20), rounds_per_shot=40)
except seamgrid.Error as error:
    changes = (Path(os.sys.prefix).parent / "CHANGELOG.md").read_text().split("\n## 0.3.0")[0]
    rows = [row for row in changes.splitlines() if "`rounds_per_shot`" in row and "`Model`" in row]
    assert any("ends with" in row or "last round" in row for row in rows), (
        f"refused, and no row says so: {error}"
    )
else:
    for shot in memory(40).compile_sampler(seed=1).sample(3):
        device.append_measurements(shot)
    assert tuple(device.position) == (3, 0)
