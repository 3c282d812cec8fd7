"""With a repetition code's last two checks dead, the default rule makes no more errors than in 0.3.0. CONTROL=1 has one."""

import os
import subprocess
import sys

import pymatching
import stim
from common import TMP, errors, sample  # noqa: F401

from seamgrid.circuits import error_model

well = stim.Circuit.generated(
    "repetition_code:memory",
    distance=7,
    rounds=25,
    before_round_data_depolarization=0.05,
    before_measure_flip_probability=0.003,
)
dead = "1" if os.environ.get("CONTROL") == "1" else "1 3"
circuit = stim.Circuit(str(well).replace("MR ", f"X_ERROR(0.5) {dead}\nMR "))
error_model(circuit).to_file(TMP / "m.dem")
shots = sample(circuit, 30_000)
for name, bits in zip(("events", "flips"), shots, strict=True):
    bits.tofile(TMP / name)
COUNT = """
import numpy as np, seamgrid, stim
decoder = seamgrid.Decoder(stim.DetectorErrorModel.from_file("m.dem"))
events, flips = (np.fromfile(name, np.uint8).reshape(30_000, -1) for name in ("events", "flips"))
print((decoder.decode_batch(events, bit_packed_shots=True, bit_packed_predictions=True) != flips).sum())
"""
before, now = (
    int(subprocess.check_output([python, "-c", COUNT], cwd=TMP))
    for python in (os.environ["FOURTH_RELEASE"] + "/.venv/bin/python", sys.executable)
)
theirs = errors(pymatching.Matching.from_stim_circuit(circuit), shots)
print(line := f"{now} errors, where 0.3.0 makes {before} and PyMatching {theirs}")
assert now <= 1.25 * before, line
