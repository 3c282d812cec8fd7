"""A program with crosstalk takes new noise that compiles by itself. CONTROL=1 has no crosstalk."""

import os

import stim

import seamgrid

DATA, ANCILLAS = "0 1 2 3 4 5 6 7 8", "9 10 11 12 13 14 15 16"
PLACES = ["2, 0", "2, 2", "4, 2", "6, 2", "0, 4", "2, 4", "4, 4", "4, 6"]
X_CHECKS = {0: [0, 1], 2: [1, 2, 4, 5], 5: [3, 4, 6, 7], 7: [7, 8]}
LAYERS = [
    {9: 1, 10: 4, 11: 5, 13: 6, 14: 7, 15: 8},
    {9: 0, 10: 1, 11: 4, 13: 3, 14: 6, 15: 5},
    {10: 3, 11: 2, 12: 5, 14: 4, 15: 7, 16: 8},
    {10: 0, 11: 1, 12: 2, 14: 3, 15: 4, 16: 7},
]
turn = [f"H {ANCILLAS} \n DEPOLARIZE1(0.0014) {ANCILLAS}"]
gates = [f"PAULI_CHANNEL_1(0.0035, 0.0035, 0.007) {DATA} \n Y {DATA}", *turn]
for a, q in (pair for layer in LAYERS for pair in layer.items()):
    gates += [f"{'CX' if a - 9 in X_CHECKS else 'CZ'} {a} {q} \n DEPOLARIZE2(0.007) {a} {q}"]
    gates += [f"E(0.00233333) Z{a} Z{q}"] * (os.environ.get("CONTROL") != "1")
gates += [*turn, f"X_ERROR(0.03) {ANCILLAS} \n MR {ANCILLAS} \n X_ERROR(0.0035) {ANCILLAS}"]
first = gates + [f"DETECTOR({PLACES[k]}, 0) rec[{k - 8}]" for k in X_CHECKS]
later = gates + [f"DETECTOR({PLACES[k]}, 0) rec[{k - 8}] rec[{k - 16}]" for k in range(8)]
end = [f"Z_ERROR(0.03) {DATA} \n MX {DATA} \n OBSERVABLE_INCLUDE(0) rec[-8] rec[-5] rec[-2]"]
for k, data in X_CHECKS.items():
    end.append(f"DETECTOR({PLACES[k]}, 0) rec[{k - 17}] " + " ".join(f"rec[{q - 9}]" for q in data))
start = [f"RX {DATA} \n R {ANCILLAS} \n Z_ERROR(0.0035) {DATA}", *first, *later]
texts = {"start": start, "idle": later * 2, "end": end}
blocks = {name: stim.Circuit("\n".join(lines)) for name, lines in texts.items()}
after = {"start": ["idle"], "idle": ["idle", "end"]}
seamgrid.Program(blocks, after=after)
quieter = {
    name: stim.Circuit("\n".join(lines).replace("2(0.007)", "2(0.003)")) for name, lines in texts.items()
}
program, refusal = seamgrid.Program(quieter, after=after), None
try:
    program.with_noise(blocks)
except seamgrid.Error as error:
    refusal = error
assert refusal is None, refusal
