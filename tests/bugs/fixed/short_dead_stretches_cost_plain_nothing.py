"""With checks that are dead for 12 rounds, `plain` is about as good as PyMatching. CONTROL=1 makes that 18."""

import os

import pymatching
import stim
from common import errors, sample

import seamgrid

noise = {"after_clifford_depolarization": 0.0005, "before_measure_flip_probability": 0.002}
code = stim.Circuit.generated("surface_code:rotated_memory_z", distance=5, rounds=3, **noise)
at = next(k for k, step in enumerate(code) if step.name == "REPEAT")
well = code[at].body_copy()
dead = stim.Circuit(str(well).replace("MR ", "X_ERROR(0.5) 17 36 \n MR "))
rounds = 18 if os.environ.get("CONTROL") == "1" else 12
circuit = code[:at] + dead * rounds + well * 30 + code[at + 1 :]
shots = sample(circuit, 300_000)
theirs = errors(pymatching.Matching.from_stim_circuit(circuit), shots)
own = errors(seamgrid.Decoder(circuit, rule="plain"), shots)
print(line := f"we make {own} errors, and PyMatching {theirs}")
assert own <= 1.5 * theirs, line
