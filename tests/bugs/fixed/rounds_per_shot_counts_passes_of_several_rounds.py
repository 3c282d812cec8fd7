"""`rounds_per_shot` that counts a loop's passes gives whole shots or is refused, also if a pass has two rounds.

CONTROL=1 counts the model's rounds.
"""

import os
import sys

import stim

import seamgrid

ROUND = "X_ERROR(0.01) 0 1\nMZZ(0.01) 0 1\nDETECTOR(0, 0) rec[-1] rec[-2]\nSHIFT_COORDS(0, 1)\n"
circuit = stim.Circuit(f"MPAD 0\nREPEAT 101 {{\n{ROUND * 2}}}\nM 0\nOBSERVABLE_INCLUDE(0) rec[-1]")
rounds = seamgrid.Model.from_stim_circuit(circuit).rounds if os.environ.get("CONTROL") == "1" else 101
try:
    device = seamgrid.Device(circuit, rounds_per_shot=rounds)
except seamgrid.Error as error:
    sys.exit(0 if "rounds_per_shot" in str(error) else str(error))
for shot in circuit.compile_sampler(seed=1).sample(10):
    device.append_measurements(shot)
device.close()
shots = sum(update.completes_shot for update in device)
assert shots == 10, f"10 shots gave {shots}"
