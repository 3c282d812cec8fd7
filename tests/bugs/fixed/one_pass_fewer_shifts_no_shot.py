"""A bare length of one pass fewer than the circuit's loop shifts no shot. CONTROL=1 asks for two fewer."""

import os

import stim

import seamgrid


def memory(passes):
    checks = " ".join(f"Z{i}*Z{i + 1}" for i in range(4))
    detectors = (
        "".join(f"DETECTOR({i}, 0) rec[{i - 4}] rec[{i - 8}]\n" for i in range(4)) + "SHIFT_COORDS(0, 1)\n"
    )
    return stim.Circuit(
        f"MPP {checks}\nREPEAT {passes} {{\nX_ERROR(0.01) 0 1 2 3 4\nMPP(0.01) {checks}\n{detectors}}}\n"
        "M 0\nOBSERVABLE_INCLUDE(0) rec[-1]"
    )


passes = 18 if os.environ.get("CONTROL") == "1" else 19
try:
    device = seamgrid.Device(memory(20), rounds_per_shot=passes)
except seamgrid.Error:
    raise SystemExit(0) from None
for shot in memory(passes).compile_sampler(seed=1).sample(3):
    device.append_measurements(shot)
assert tuple(device.position) == (3, 0), f"three shots end at {device.position}"
