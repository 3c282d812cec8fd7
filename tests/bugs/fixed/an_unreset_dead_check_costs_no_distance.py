"""With one dead ancilla, a code whose ancillas aren't reset makes at most twice PyMatching's errors.

CONTROL=1 resets the ancillas.
"""

import os

import pymatching
import stim
from common import errors, sample

import seamgrid

CONTROL = os.environ.get("CONTROL") == "1"
D, ROUNDS, P = 5, 200, 0.002
data, checks = range(0, 2 * D, 2), range(1, 2 * D - 1, 2)
n, back = len(checks), 1 if CONTROL else 2
circuit = stim.Circuit()
for t in range(ROUNDS):
    circuit.append("DEPOLARIZE1", data, P)
    for side in (-1, 1):
        pairs = [qubit for check in checks for qubit in (check + side, check)]
        circuit.append("CX", pairs)
        circuit.append("DEPOLARIZE2", pairs, P)
    circuit.append("X_ERROR", [3], 0.5)
    circuit.append("MR" if CONTROL else "M", checks, P)
    for k, check in enumerate(checks):
        records = [k - n, *[k - n - back * n] * (t >= back)]
        circuit.append("DETECTOR", map(stim.target_rec, records), (check, t))
circuit.append("M", data, P)
for k, check in enumerate(checks):
    records = [k - D, k + 1 - D, *(k - D - n * (b + 1) for b in range(back))]
    circuit.append("DETECTOR", map(stim.target_rec, records), (check, ROUNDS))
circuit.append("OBSERVABLE_INCLUDE", [stim.target_rec(-1)], 0)

shots = sample(circuit, 20_000)
theirs = errors(pymatching.Matching.from_stim_circuit(circuit), shots)
ours = {
    rule: errors(seamgrid.Decoder(circuit, rule=rule), shots) for rule in ("plain", "correlated", "ensemble")
}
print(line := f"we make {ours} errors, and PyMatching {theirs}")
assert max(ours.values()) <= 2 * theirs + 10, line
