"""A bare length that is both the circuit's rounds and the model's is taken. CONTROL=1 declares heralds after the shift, and gives the readout a time."""

import os

import numpy as np
import stim

import seamgrid


def memory(rounds):
    """The first and the last round are written out. Each starts with its herald, and the readout has the last one's time."""
    checks = " ".join(f"Z{i}*Z{i + 1}" for i in range(4))
    steps = ["HERALDED_ERASE(0.01) 2\nDETECTOR(9, 0) rec[-1]\n", "SHIFT_COORDS(0, 1)\n"]
    if os.environ.get("CONTROL") == "1":
        steps.reverse()
    start = "X_ERROR(0.01) 0 1 2 3 4\n" + "".join(steps) + f"MPP(0.01) {checks}\n"
    first = start + "".join(f"DETECTOR({i}, 0) rec[{i - 4}]\n" for i in range(4))
    later = start + "".join(f"DETECTOR({i}, 0) rec[{i - 4}] rec[{i - 9}]\n" for i in range(4))
    time = int(os.environ.get("CONTROL") == "1")
    end = "".join(f"DETECTOR({i}, {time}) rec[{i - 5}] rec[{i - 4}] rec[{i - 9}]\n" for i in range(4))
    return stim.Circuit(
        f"{first}REPEAT {rounds - 2} {{\n{later}}}\n{later}M(0.01) 0 1 2 3 4\n{end}OBSERVABLE_INCLUDE(0) rec[-1]"
    )


short, long = memory(20), memory(40)
assert [seamgrid.Model.from_stim_circuit(each).rounds for each in (short, long)] == [20, 40]
for circuit in long, short:
    try:
        device = seamgrid.Device(circuit, rounds_per_shot=40)
    except seamgrid.Error as error:
        raise AssertionError(f"refused: {error}") from None
    bits = long.compile_sampler(seed=1).sample(200)
    device.append_measurements(bits.ravel())
    assert tuple(device.position) == (200, 0)
    device.close()
    events = long.compile_m2d_converter().convert(measurements=bits, append_observables=False)
    own = np.array([update.prediction for update in device if update.completes_shot])
    assert np.array_equal(own, seamgrid.Decoder(long).decode_batch(events))
