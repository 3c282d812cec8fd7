"""With a dead X check of weight two, the default rule is about as good as `plain`. CONTROL=1 has none."""

import os

import stim
from common import errors, sample

import seamgrid

code = stim.Circuit.generated(
    "surface_code:rotated_memory_z",
    distance=3,
    rounds=40,
    after_clifford_depolarization=0.0002,
    before_round_data_depolarization=0.0002,
    after_reset_flip_probability=0.0002,
    before_measure_flip_probability=0.0002,
)
dead = "" if os.environ.get("CONTROL") == "1" else "X_ERROR(0.5) 25\n"
circuit = stim.Circuit(str(code).replace("MR ", dead + "MR "))
shots = sample(circuit, 200_000)
plain, own = (errors(seamgrid.Decoder(circuit, rule=rule), shots) for rule in ("plain", "correlated"))
assert own <= 1.5 * plain, f"{own} errors, where `plain` makes {plain}"
