"""Pickles models of versions 6 and 7, with shots and their edges.

Run it with c5f07634's Python.
"""

import pickle
from pathlib import Path

import numpy as np
import stim

import seamgrid as sg

HERE = Path(__file__).resolve().parent
EARLIER = np.load(HERE.with_name("models-v4") / "models.npz")

made = {}
for name in (key.removesuffix(".dem") for key in EARLIER if key.endswith(".dem")):
    dem = stim.DetectorErrorModel(EARLIER[f"{name}.dem"].tobytes().decode())
    made[name] = sg.Model.from_detector_error_model(dem), EARLIER[f"{name}.events"]

dead = stim.Circuit.generated(
    "repetition_code:memory", distance=5, rounds=30, before_round_data_depolarization=0.05
)
dead = stim.Circuit(str(dead).replace("MR 1 3 5 7", "X_ERROR(0.5) 3\nMR(0.02) 1 3 5 7"))
made["dead check"] = sg.Model.from_stim_circuit(dead), dead.compile_detector_sampler(seed=1).sample(40)

checks = np.eye(6, 7, dtype=np.uint8) + np.eye(6, 7, 1, dtype=np.uint8)
rivals = sg.Decoder.from_check_matrix(np.hstack([checks, checks]), weights=np.linspace(1, 4, 14) ** 2)
made["rivals"] = rivals.model, np.random.default_rng(1).random((40, 7)) < [*[0.3] * 6, 0]

arrays = {}
for name, (model, events) in made.items():
    arrays[f"{name}.model"] = np.frombuffer(pickle.dumps(model), np.uint8)
    arrays[f"{name}.events"] = events
    for rule in ("plain", "correlated", "accurate", "ensemble"):
        by_rule = sg.Decoder(model, rule=rule)
        arrays[f"{name}.{rule}"] = np.concatenate([by_rule.decode_to_edges_array(shot) for shot in events])
np.savez_compressed(HERE / "models.npz", **arrays)
