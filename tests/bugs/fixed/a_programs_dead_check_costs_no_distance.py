"""A program whose check is dead makes at most twice PyMatching's errors, by its own noise or by `set_noise`.

CONTROL=1 has that check wrong a fifth of the time.
"""

import os

import numpy as np
import pymatching
import stim

import seamgrid

CONTROL = os.environ.get("CONTROL") == "1"
ORDER, SHOTS = ["start", *["idle"] * 30, "end"], 2000


def blocks_with(chance):
    code = stim.Circuit.generated(
        "repetition_code:memory",
        distance=5,
        rounds=301,
        after_clifford_depolarization=0.002,
        before_round_data_depolarization=0.002,
        before_measure_flip_probability=0.002,
    )
    circuit = stim.Circuit(str(code).replace("MR ", f"X_ERROR({chance}) 3 \n MR "))
    (at,) = (i for i, step in enumerate(circuit) if step.name == "REPEAT")
    return circuit, {"start": circuit[:at], "idle": circuit[at].body_copy() * 10, "end": circuit[at + 1 :]}


worse = []
for how, chance in (("own noise", 0.42), ("set_noise", 0.5)):
    circuit, blocks = blocks_with(0.2 if CONTROL else chance)
    first = blocks if how == "own noise" else blocks_with(0.001)[1]
    # One window holds the whole shot.
    run = seamgrid.Program(
        first, after={"start": ["idle"], "idle": ["idle", "end"]}, core=700, buffer=700
    ).open()
    if how == "set_noise":
        for name, block in blocks.items():
            run.set_noise(name, block)
    bits = circuit.compile_sampler(seed=1).sample(SHOTS)
    events, flips = circuit.compile_m2d_converter().convert(measurements=bits, separate_observables=True)
    cuts = np.cumsum([blocks[name].num_measurements for name in ORDER])[:-1]
    for shot in bits:
        for name, piece in zip(ORDER, np.split(shot, cuts), strict=True):
            run.append(name, piece)
    run.close()
    ours, decoder, theirs = (
        int((each != flips).sum())
        for each in (
            np.array([update.prediction for update in run if update.completes_shot]),
            seamgrid.Decoder(circuit).decode_batch(events),
            pymatching.Matching.from_stim_circuit(circuit).decode_batch(events),
        )
    )
    print(line := f"{how}: the program makes {ours} errors, a Decoder {decoder}, and PyMatching {theirs}")
    if ours > 2 * theirs + 10:
        worse.append(line)
assert not worse, worse
