"""Pickles models and decoders, with shots and their answers. Run it with 843e18f's Python."""

import pickle
from pathlib import Path

import numpy as np
import stim

import seamgrid as sg
from seamgrid.circuits import modular_memory

RULES = ("plain", "correlated", "accurate")
SHOTS = 40
random = np.random.default_rng(1)


def from_circuit(circuit: stim.Circuit) -> tuple[sg.Decoder, np.ndarray]:
    return sg.Decoder.from_stim_circuit(circuit), circuit.compile_detector_sampler(seed=1).sample(SHOTS)


def from_matrix(checks: np.ndarray, **options: object) -> tuple[sg.Decoder, np.ndarray]:
    errors = random.random((SHOTS, checks.shape[1])) < 0.1
    return sg.Decoder.from_check_matrix(checks, **options), errors @ checks.T % 2


def torus(size: int) -> np.ndarray:
    cells = np.arange(size * size).reshape(size, size)
    ends = np.concatenate([np.roll(cells, 1, axis).ravel() for axis in (0, 1)])
    checks = np.zeros((cells.size, 2 * cells.size), np.uint8)
    checks[np.tile(cells.ravel(), 2), np.arange(len(ends))] = checks[ends, np.arange(len(ends))] = 1
    return checks


def chain(weights: np.ndarray) -> tuple[sg.Decoder, np.ndarray]:
    decoder, last = sg.Decoder(), len(weights) - 2
    decoder.add_boundary_edge(0, fault_ids=0, weight=weights[0])
    for node in range(last):
        decoder.add_edge(node, node + 1, weight=weights[node + 1])
    decoder.add_boundary_edge(last, fault_ids=1, weight=weights[-1])
    return decoder, random.random((SHOTS, last + 1)) < 0.2


LINE = np.eye(8, 9, dtype=np.uint8) + np.eye(8, 9, 1, dtype=np.uint8)
surface = stim.Circuit.generated(
    "surface_code:rotated_memory_x", distance=3, rounds=300, after_clifford_depolarization=0.004
)
made = {
    "modules": from_circuit(modular_memory(distance=3, rounds=200, p_bulk=0.003)),
    "surface": from_circuit(surface),
    "unweighted torus": from_matrix(torus(5)),
    "weighted torus": from_matrix(torus(5), weights=random.uniform(1, 9, 50), faults_matrix=np.eye(2, 50)),
    "log-odds": from_matrix(LINE, weights=np.log(1 / random.uniform(0.001, 0.2, 9) - 1)),
    "repeated": (sg.Decoder.from_check_matrix(LINE, repetitions=6), random.random((SHOTS, 48)) < 0.1),
    "small weights": chain(random.uniform(0.001, 0.01, 12)),
    "wide weights": chain(10 ** random.uniform(-1, 3, 12)),
    "negative weights": chain(random.uniform(-2, 5, 12)),
}

arrays = {}
for name, (decoder, shots) in made.items():
    arrays[f"{name}.unused"] = np.frombuffer(pickle.dumps(decoder), np.uint8)
    arrays[f"{name}.shots"] = shots = shots.astype(np.uint8)
    arrays[f"{name}.predictions"], arrays[f"{name}.weights"] = decoder.decode_batch(
        shots, return_weights=True
    )
    arrays[f"{name}.decoder"] = np.frombuffer(pickle.dumps(decoder), np.uint8)
    arrays[f"{name}.model"] = np.frombuffer(pickle.dumps(decoder.model), np.uint8)
    # The model's own detectors are not always the graph's nodes, so its shots are stored too.
    arrays[f"{name}.events"] = events = np.array([decoder._one_row(shot)[0] for shot in shots])
    for rule in RULES:
        by_rule = sg.Decoder(decoder.model, rule=rule)
        arrays[f"{name}.{rule}"] = np.concatenate([by_rule.decode_to_edges_array(shot) for shot in events])
np.savez_compressed(Path(__file__).with_name("models.npz"), **arrays)
