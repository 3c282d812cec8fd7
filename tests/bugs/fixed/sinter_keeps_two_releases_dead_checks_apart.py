"""A name of sinter's that c689fd7a had decodes as it did there, or refuses, since sinter adds up its rows.

CONTROL=1 has no dead check.
"""

import os
import subprocess
import sys

import stim
from common import TMP

code = stim.Circuit.generated(
    "repetition_code:memory",
    distance=7,
    rounds=100,
    after_clifford_depolarization=0.004,
    before_measure_flip_probability=0.002,
)
chance = 0.2 if os.environ.get("CONTROL") == "1" else 0.5
stim.Circuit(str(code).replace("MR ", f"X_ERROR({chance}) 5 \n MR ")).to_file(TMP / "c.stim")
COUNT = """
import seamgrid.sinter, stim
circuit = stim.Circuit.from_file("c.stim")
events, flips = circuit.compile_detector_sampler(seed=1).sample(60_000, separate_observables=True, bit_packed=True)
try:
    decoder = seamgrid.sinter.decoders()["seamgrid-correlated-2"].compile_decoder_for_dem(
        dem=circuit.detector_error_model(decompose_errors=True))
    print((decoder.decode_shots_bit_packed(bit_packed_detection_event_data=events) != flips).sum())
except seamgrid.Error:
    print("refused")
"""
old, new = (
    subprocess.check_output([python, "-c", COUNT], cwd=TMP, text=True).strip()
    for python in (os.environ["FOURTH_RELEASE"] + "/.venv/bin/python", sys.executable)
)
assert new in (old, "refused"), f"seamgrid-correlated-2 made {old} errors, and now makes {new} on those shots"
