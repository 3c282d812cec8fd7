"""Writes rule_edges.npz: compiled models, shots and edges of release 1. Run it with that release."""

from pathlib import Path

import numpy as np
import stim

import seamgrid
from seamgrid.circuits import error_model, modular_memory

assert seamgrid.RULE_VERSION == 1
LIKELY = """repeat 60 {
    error(0.1) D0 L0
    error(0.8) D0 D1
    error(1) D1 D2
    error(0.1) D1
    error(0.05) D2 ^ D0 D3
    error(0.02) D1 D4 ^ D2 D5
    error(1e-12) D0 D5
    shift_detectors 3
}"""
SOURCES = {
    "windows": error_model(modular_memory(distance=3, rounds=50, p_bulk=0.007)),
    "likely": stim.DetectorErrorModel(LIKELY),
}
arrays = {}
for name, dem in SOURCES.items():
    model = seamgrid.Model.from_detector_error_model(dem)
    assert 0 < 3 * model.core < model.rounds
    shots = dem.compile_sampler(seed=1).sample(12)[0]
    arrays |= {f"{name}.dem": str(dem), f"{name}.model": np.frombuffer(model.__getstate__(), np.uint8)}
    arrays[f"{name}.shots"] = shots
    for rule in ("plain", "correlated"):
        decoder = seamgrid.Decoder(model, enable_correlations=rule == "correlated")
        arrays[f"{name}.{rule}"] = np.concatenate([decoder.decode_to_edges_array(shot) for shot in shots])
np.savez_compressed(Path(__file__).parent / "rule_edges.npz", **arrays)
