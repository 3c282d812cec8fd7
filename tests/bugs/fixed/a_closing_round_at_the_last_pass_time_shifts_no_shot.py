"""A bare length shifts no shot if the closing round has the last pass's time. CONTROL=1 gives it the next."""

import os

import stim

import seamgrid


def memory(passes):
    checks = " ".join(f"Z{i}*Z{i + 1}" for i in range(4))
    detectors = "".join(f"DETECTOR({i}, 0) rec[{i - 4}] rec[{i - 8}]\n" for i in range(4))
    noise, shift = "X_ERROR(0.01) 0 1 2 3 4\n", "SHIFT_COORDS(0, 1)\n"
    last = shift if os.environ.get("CONTROL") == "1" else ""
    return stim.Circuit(
        f"MPP {checks}\nREPEAT {passes} {{\n{noise}MPP(0.01) {checks}\n{shift}{detectors}}}\n"
        f"{noise}MPP {checks}\n{last}{detectors}M 0\nOBSERVABLE_INCLUDE(0) rec[-1]"
    )


try:
    device = seamgrid.Device(memory(20), rounds_per_shot=40)
except seamgrid.Error:
    raise SystemExit(0) from None
for shot in memory(40).compile_sampler(seed=1).sample(3):
    device.append_measurements(shot)
assert tuple(device.position) == (3, 0), f"three shots end at {device.position}"
