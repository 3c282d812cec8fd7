"""A bare length shifts no shot if the preparation's herald has a time of its own. CONTROL=1 gives it the first pass's."""

import os

import stim

import seamgrid


def memory(passes):
    checks = " ".join(f"Z{i}*Z{i + 1}" for i in range(4))
    detectors = "".join(f"DETECTOR({i}, 1) rec[{i - 4}] rec[{i - 8}]\n" for i in range(4))
    time = int(os.environ.get("CONTROL") == "1")
    return stim.Circuit(
        f"HERALDED_ERASE(0.01) 2\nDETECTOR(9, {time}) rec[-1]\nMPAD 0 0 0 0\nREPEAT {passes} {{\n"
        f"X_ERROR(0.01) 0 1 2 3 4\nMPP(0.01) {checks}\n{detectors}SHIFT_COORDS(0, 1)\n}}\n"
        f"MPP {checks}\n{detectors}M 0\nOBSERVABLE_INCLUDE(0) rec[-1]"
    )


try:
    device = seamgrid.Device(memory(20), rounds_per_shot=40)
except seamgrid.Error:
    raise SystemExit(0) from None
for shot in memory(40).compile_sampler(seed=1).sample(3):
    device.append_measurements(shot)
assert tuple(device.position) == (3, 0), f"three shots end at {device.position}"
