"""With one dead check beside the seam, `ensemble` makes no more errors than in 0.3.0. CONTROL=1 has none."""

import os
import re
import subprocess
import sys

import stim
from common import TMP, sample

from seamgrid.circuits import error_model, modular_memory

well = modular_memory(distance=9, rounds=18, p_bulk=0.001, p_seam=0.07)
text = str(well)
(qubit,) = (q for q, at in well.get_final_qubit_coordinates().items() if at == [12, 10])
dead = "" if os.environ.get("CONTROL") == "1" else f"X_ERROR(0.5) {qubit}\n"
circuit = stim.Circuit(re.sub(r"(?m)^ *(?=MR[ (])", dead, text))
error_model(circuit).to_file(TMP / "m.dem")
for name, bits in zip(("events", "flips"), sample(circuit, 30_000), strict=True):
    bits.tofile(TMP / name)
COUNT = """
import numpy as np, seamgrid, stim
decoder = seamgrid.Decoder(stim.DetectorErrorModel.from_file("m.dem"), rule="ensemble")
events, flips = (np.fromfile(name, np.uint8).reshape(30_000, -1) for name in ("events", "flips"))
print((decoder.decode_batch(events, bit_packed_shots=True, bit_packed_predictions=True) != flips).sum())
"""
before, now = (
    int(subprocess.check_output([python, "-c", COUNT], cwd=TMP))
    for python in (os.environ["FOURTH_RELEASE"] + "/.venv/bin/python", sys.executable)
)
print(line := f"{now} errors, where 0.3.0 makes {before}")
assert now <= 1.1 * before, line
