"""A bare length shifts no shot if heralds precede the loop's SHIFT_COORDS and the readout has the last pass's time.

CONTROL=1 gives the readout the next time."""

import os

import stim

import seamgrid


def memory(rounds):
    out = "R 0 1 2 3 4\n"
    checks = "MPP(0.01) " + " ".join(f"Z{i}*Z{i + 1}" for i in range(4)) + "\n"
    herald = "X_ERROR(0.01) 0 1 2 3 4\nHERALDED_ERASE(0.01) 2\nDETECTOR(9, 0) rec[-1]\nSHIFT_COORDS(0, 1)\n"
    out += (
        "X_ERROR(0.01) 0 1 2 3 4\n" + checks + "".join(f"DETECTOR({i}, 0) rec[{i - 4}]\n" for i in range(4))
    )
    body = herald + checks + "".join(f"DETECTOR({i}, 0) rec[{i - 4}] rec[{i - 9}]\n" for i in range(4))
    time = int(os.environ.get("CONTROL") == "1")
    out += f"REPEAT {rounds - 1} {{\n{body}}}\nM(0.01) 0 1 2 3 4\n"
    out += "".join(f"DETECTOR({i}, {time}) rec[{i - 5}] rec[{i - 4}] rec[{i - 9}]\n" for i in range(4))
    return stim.Circuit(out + "OBSERVABLE_INCLUDE(0) rec[-1]")


try:
    device = seamgrid.Device(memory(20), rounds_per_shot=40)
except seamgrid.Error:
    raise SystemExit(0) from None
for shot in memory(40).compile_sampler(seed=1).sample(3):
    device.append_measurements(shot)
assert tuple(device.position) == (3, 0), f"three shots end at {device.position}"
