"""A check that is dead only after the rounds that repeat costs no distance. CONTROL=1 has it dead before them."""

import os

import pymatching
import stim
from common import errors, sample

import seamgrid

noise = {"after_clifford_depolarization": 0.002, "before_measure_flip_probability": 0.002}
code = stim.Circuit.generated("repetition_code:memory", distance=5, rounds=3, **noise)
at = next(k for k, step in enumerate(code) if step.name == "REPEAT")
well = code[at].body_copy()
dead = stim.Circuit(str(well).replace("MR ", "X_ERROR(0.5) 3 \n MR "))
phases = [dead * 200, well * 300] if os.environ.get("CONTROL") == "1" else [well * 300, dead * 200]
circuit = code[:at] + phases[0] + phases[1] + code[at + 1 :]
shots = sample(circuit, 10_000)
theirs = errors(pymatching.Matching.from_stim_circuit(circuit), shots)
ours = {rule: errors(seamgrid.Decoder(circuit, rule=rule), shots) for rule in ("correlated", "ensemble")}
print(line := f"we make {ours} errors, and PyMatching {theirs}")
assert max(ours.values()) <= 1.3 * theirs + 10, line
