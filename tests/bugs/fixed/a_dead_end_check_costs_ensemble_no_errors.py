"""With a repetition code's end check dead, `ensemble` makes no more errors than in 0.3.0. CONTROL=1 has none."""

import os
import subprocess
import sys

import stim
from common import TMP, sample

from seamgrid.circuits import error_model

noise = dict.fromkeys(("after_clifford_depolarization", "after_reset_flip_probability"), 0.03)
well = stim.Circuit.generated(
    "repetition_code:memory", distance=9, rounds=25, before_measure_flip_probability=0.003, **noise
)
dead = "" if os.environ.get("CONTROL") == "1" else "X_ERROR(0.5) 1\n"
circuit = stim.Circuit(str(well).replace("MR ", dead + "MR "))
error_model(circuit).to_file(TMP / "m.dem")
for name, bits in zip(("events", "flips"), sample(circuit, 100_000), strict=True):
    bits.tofile(TMP / name)
COUNT = """
import numpy as np, seamgrid, stim
decoder = seamgrid.Decoder(stim.DetectorErrorModel.from_file("m.dem"), rule="ensemble")
events, flips = (np.fromfile(name, np.uint8).reshape(100_000, -1) for name in ("events", "flips"))
print((decoder.decode_batch(events, bit_packed_shots=True, bit_packed_predictions=True) != flips).sum())
"""
before, now = (
    int(subprocess.check_output([python, "-c", COUNT], cwd=TMP))
    for python in (os.environ["FOURTH_RELEASE"] + "/.venv/bin/python", sys.executable)
)
print(line := f"{now} errors, where 0.3.0 makes {before}")
assert now <= 1.1 * before, line
