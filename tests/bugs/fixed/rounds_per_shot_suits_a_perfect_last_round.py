"""A toric code of 10 noisy rounds and a perfect one gives whole shots at `rounds_per_shot=10`, or is refused.

CONTROL=1 gives its detectors coordinates.
"""

import os
import sys

import stim

import seamgrid

d, n = 3, 18
cells = [(x, y) for x in range(d) for y in range(d)]
h = lambda x, y: 2 * (x % d * d + y % d)
checks = [("Z", h(x, y), h(x, y + 1), h(x, y) + 1, h(x + 1, y) + 1) for x, y in cells]
checks += [("X", h(x, y), h(x - 1, y), h(x, y) + 1, h(x, y - 1) + 1) for x, y in cells]
qubits = " ".join(map(str, range(n)))
products = " ".join("*".join(f"{basis}{q}" for q in support) for basis, *support in checks)
place = lambda i: f"({i}, 0)" if os.environ.get("CONTROL") == "1" else ""
detectors = "".join(f"DETECTOR{place(i)} rec[{i - n}] rec[{i - 2 * n}]\n" for i in range(n))
circuit = stim.Circuit(f"""R {qubits}
    MPP {products}
    REPEAT 10 {{
        DEPOLARIZE1(0.001) {qubits}
        MPP(0.001) {products}
        {detectors}
        SHIFT_COORDS(0, 1)
    }}
    MPP {products}
    {detectors}
    M 0 6 12
    OBSERVABLE_INCLUDE(0) rec[-1] rec[-2] rec[-3]""")
try:
    device = seamgrid.Device(circuit, rounds_per_shot=10)
except seamgrid.Error as error:
    sys.exit(0 if "rounds_per_shot" in str(error) else str(error))
for shot in circuit.compile_sampler(seed=1).sample(100):
    device.append_measurements(shot)
assert device.position == (100, 0), f"100 shots took the device to {device.position}"
