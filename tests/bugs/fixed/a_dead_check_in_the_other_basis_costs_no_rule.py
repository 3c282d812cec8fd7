"""With a dead check in the other basis, no rule makes over 1.5 times the errors of `plain` and of PyMatching.

CONTROL=1 has no dead check. RULES=ensemble judges only that rule.
"""

import os

import pymatching
import stim
from common import errors, sample

import seamgrid

code = stim.Circuit.generated(
    "surface_code:rotated_memory_x",
    distance=3,
    rounds=60,
    after_clifford_depolarization=0.0003,
    before_round_data_depolarization=0.0003,
    after_reset_flip_probability=0.0003,
    before_measure_flip_probability=0.005,
)
dead = "" if os.environ.get("CONTROL") == "1" else "X_ERROR(0.5) 13\n"  # A Z check.
circuit = stim.Circuit(str(code).replace("MR ", dead + "MR "))
shots = sample(circuit, 200_000)
theirs = errors(pymatching.Matching.from_stim_circuit(circuit), shots)
plain = errors(seamgrid.Decoder(circuit, rule="plain"), shots)
rules = os.environ.get("RULES", "correlated accurate ensemble").split()
ours = {rule: errors(seamgrid.Decoder(circuit, rule=rule), shots) for rule in rules}
print(line := f"{ours}, where `plain` makes {plain} errors and PyMatching {theirs}")
assert max(ours.values()) <= 1.5 * max(plain, theirs), line
