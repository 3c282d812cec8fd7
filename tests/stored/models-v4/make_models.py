"""Pickles models that now compile otherwise, with shots and their edges.

Run it with c689fd7a's Python, and with tests/ and bench/ on its path.
"""

import pickle
from pathlib import Path

import numpy as np
import stim

import seamgrid as sg
from floquet import floquet
from renumbered_circuits import with_heralds_last
from seamgrid.circuits import error_model
from variants import basis_at, memory, renumbered

chain = error_model(memory(5, 0.01, rounds=200, task="repetition_code:memory", readout=0.15))
made = {
    "heralds last": error_model(with_heralds_last(3, 9, 0.04)),
    "one basis first": renumbered(error_model(memory(3, 0.015, rounds=16)), basis_at)[0],
    "no observables": stim.DetectorErrorModel(str(chain).replace(" L0", "")),
    "floquet": error_model(floquet(6, 1, 0.01, 1)),
}

arrays = {}
for name, dem in made.items():
    model = sg.Model.from_detector_error_model(dem)
    arrays[f"{name}.dem"] = np.frombuffer(str(dem).encode(), np.uint8)
    arrays[f"{name}.model"] = np.frombuffer(pickle.dumps(model), np.uint8)
    arrays[f"{name}.events"] = events = dem.compile_sampler(seed=1).sample(40)[0]
    for rule in ("plain", "correlated", "accurate", "ensemble"):
        by_rule = sg.Decoder(model, rule=rule)
        arrays[f"{name}.{rule}"] = np.concatenate([by_rule.decode_to_edges_array(shot) for shot in events])
np.savez_compressed(Path(__file__).with_name("models.npz"), **arrays)
