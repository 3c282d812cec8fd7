"""On Stim's colour code of distance 3, a program makes a decoder's errors. CONTROL=1 has a surface code."""

import os

import numpy as np
import stim

import seamgrid

CONTROL = os.environ.get("CONTROL") == "1"
P, KIND = (0.002, "surface_code:rotated_memory_z") if CONTROL else (0.0005, "color_code:memory_xyz")
NOISES = (
    "after_clifford_depolarization",
    "before_measure_flip_probability",
    "after_reset_flip_probability",
    "before_round_data_depolarization",
)
circuit = stim.Circuit.generated(KIND, distance=3, rounds=39, **dict.fromkeys(NOISES, P))
at = max(
    (i for i, step in enumerate(circuit) if step.name == "REPEAT"), key=lambda i: circuit[i].repeat_count
)
body, passes = circuit[at].body_copy(), circuit[at].repeat_count
blocks = {"start": circuit[:at] + body * (passes % 3), "idle": body * 3, "end": circuit[at + 1 :]}
order = ["start", *["idle"] * (passes // 3), "end"]
run = seamgrid.Program(blocks, after={"start": ["idle"], "idle": ["idle", "end"]}, core=100, buffer=50).open(
    rule="plain"
)
bits = circuit.compile_sampler(seed=1).sample(10_000)
events, flips = circuit.compile_m2d_converter().convert(measurements=bits, separate_observables=True)
cuts = np.cumsum([blocks[name].num_measurements for name in order])
for shot in bits:
    for name, piece in zip(order, np.split(shot, cuts[:-1]), strict=True):
        run.append(name, piece)
run.close()
updates = [update for update in run if update.completes_shot]
decoder = seamgrid.Decoder(circuit, rule="plain")
got, wanted = np.array([update.prediction for update in updates]), decoder.decode_batch(events)
ours, theirs = (int((each != flips).sum()) for each in (got, wanted))
assert ours <= 1.05 * theirs + 2 * theirs**0.5, f"the program makes {ours} errors, and the decoder {theirs}"
