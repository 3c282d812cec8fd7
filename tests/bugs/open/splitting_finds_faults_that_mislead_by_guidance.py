"""Splitting finds four faults that defeat a code of distance 13, of which one makes ten links look likely.

With CONTROL set, the code stands alone, without the surface code whose hot failures hide them.
"""

import os
import tempfile

import numpy as np
import sinter
import stim

import seamgrid
from few_faults import circuit_of

patch = stim.Circuit.generated(
    "surface_code:rotated_memory_z", distance=13, rounds=1, before_round_data_depolarization=4e-4
).detector_error_model(decompose_errors=True)
FIRST, CHANCE = patch.num_detectors, 1e-4
ends = ["L0", *(f"D{FIRST + i}" for i in range(12)), ""]
links, guide = [f"{ends[i]} {ends[i + 1]}" for i in range(13)], f"D{FIRST + 12} D{FIRST + 13}"
lines = [str(line) for line in patch if line.type == "error" and not os.environ.get("CONTROL")]
lines += [f"error({CHANCE}) {targets}" for targets in (*links[3:], guide)]
noise = stim.DetectorErrorModel("\n".join(lines + [f"error({CHANCE}) {link}" for link in links[:3]]))
lines += [f"error({CHANCE / 100}) {link}" for link in links[:3]]
lines += [f"error({CHANCE}) {link} ^ {guide}" for link in links[3:]]
model = stim.DetectorErrorModel("\n".join(lines))
events = np.isin(np.arange(FIRST + 14), [FIRST + 2, FIRST + 12, FIRST + 13])
assert not seamgrid.Decoder(model).decode_batch(events[None])[0, 0], "the guide and three links don't fail"

task = sinter.Task(circuit=circuit_of(noise), detector_error_model=model)
with tempfile.TemporaryDirectory() as out:
    (estimate,) = seamgrid.estimate([task], max_relative_error=0.2, seed=1, out=out)
assert estimate.per_shot.high > CHANCE**4, estimate.per_shot
