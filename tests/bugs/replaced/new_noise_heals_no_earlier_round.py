"""A check that `set_noise` heals in mid-window costs no more than in a decoder, or is refused.

CONTROL=1 never heals it.
"""

import os

import numpy as np
import stim

import seamgrid


def blocks_of(chance):
    noise = {"before_round_data_depolarization": 0.004, "before_measure_flip_probability": 0.002}
    code = stim.Circuit.generated("repetition_code:memory", distance=5, rounds=301, **noise)
    circuit = stim.Circuit(str(code).replace("MR ", f"X_ERROR({chance}) 3 \n MR "))
    at = next(k for k, step in enumerate(circuit) if step.name == "REPEAT")
    return {"start": circuit[:at], "idle": circuit[at].body_copy() * 10, "end": circuit[at + 1 :]}


ORDER = ["start", *["idle"] * 30, "end"]
HEALED = len(ORDER) if os.environ.get("CONTROL") == "1" else 30
well, dead = blocks_of(0.001), blocks_of(0.5)
program = seamgrid.Program(well, after={"start": ["idle"], "idle": ["idle", "end"]}, core=700, buffer=700)
noises = {0: program.with_noise(dead), HEALED: program}
circuit = sum(((dead if k < HEALED else well)[name] for k, name in enumerate(ORDER)), stim.Circuit())
bits = circuit.compile_sampler(seed=1).sample(1000)
events, flips = circuit.compile_m2d_converter().convert(measurements=bits, separate_observables=True)
cuts = np.cumsum([well[name].num_measurements for name in ORDER])[:-1]
run = program.open()
for shot in bits:
    for k, piece in enumerate(np.split(shot, cuts)):
        if k in noises:
            try:
                run.set_noise(noises[k])
            except seamgrid.Error as error:
                assert k == HEALED and "within a shot" in str(error), error
                raise SystemExit(0) from None
        run.append(ORDER[k], piece)
run.close()
own = (np.array([update.prediction for update in run if update.completes_shot]) != flips).sum()
whole = (seamgrid.Decoder(circuit).decode_batch(events) != flips).sum()
assert own <= 1.3 * whole + 10, f"{own} errors, for a decoder's {whole}"
