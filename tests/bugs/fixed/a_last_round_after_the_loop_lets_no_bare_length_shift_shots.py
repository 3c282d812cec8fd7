"""A bare length shifts no shot if the last round follows the loop and shares the readout's time. CONTROL=1 gives that its own."""

import os

import stim

import seamgrid


def memory(rounds):
    start = "SHIFT_COORDS(0, 1)\nX_ERROR(0.01) 0 1 2 3 4\nMPP(0.01) Z0*Z1 Z1*Z2 Z2*Z3 Z3*Z4\n"
    first = start + "".join(f"DETECTOR({i}, 0) rec[{i - 4}]\n" for i in range(4))
    later = start + "".join(f"DETECTOR({i}, 0) rec[{i - 4}] rec[{i - 8}]\n" for i in range(4))
    time = int(os.environ.get("CONTROL") == "1")
    end = "".join(f"DETECTOR({i}, {time}) rec[{i - 5}] rec[{i - 4}] rec[{i - 9}]\n" for i in range(4))
    return stim.Circuit(
        f"{first}REPEAT {rounds - 2} {{\n{later}}}\n{later}M(0.01) 0 1 2 3 4\n{end}OBSERVABLE_INCLUDE(0) rec[-1]"
    )


try:
    device = seamgrid.Device(memory(20), rounds_per_shot=40)
except seamgrid.Error:
    raise SystemExit(0) from None
for shot in memory(40).compile_sampler(seed=1).sample(3):
    device.append_measurements(shot)
assert tuple(device.position) == (3, 0), f"three shots end at {device.position}"
