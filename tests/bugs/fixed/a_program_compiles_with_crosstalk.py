"""A d=3 memory with ZZ crosstalk compiles as a program, and is as accurate as a decoder. CONTROL=1 has none."""

import os

import numpy as np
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
program = seamgrid.Program(blocks, after={"start": ["idle", "end"], "idle": ["idle", "end"]})

for idles in 0, 1, 3, 9:
    order = ["start", *["idle"] * idles, "end"]
    circuit = sum((blocks[name] for name in order), stim.Circuit())
    bits = circuit.compile_sampler(seed=1).sample(4000)
    events, flips = circuit.compile_m2d_converter().convert(measurements=bits, separate_observables=True)
    cuts = np.cumsum([blocks[name].num_measurements for name in order])[:-1]
    run = program.open()
    for shot in bits:
        for name, piece in zip(order, np.split(shot, cuts), strict=True):
            run.append(name, piece)
    run.close()
    own = (np.array([update.prediction for update in run if update.completes_shot]) != flips).sum()
    whole = (seamgrid.Decoder(circuit).decode_batch(events) != flips).sum()
    print(own, whole)
    assert own <= 1.15 * whole, f"{own} errors, for a decoder's {whole}"
