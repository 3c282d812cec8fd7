"""With dead checks, a round of a long shot costs what a short one's does. CONTROL=1 has none."""

import os
import time

import numpy as np
import stim

import seamgrid

DEAD = () if os.environ.get("CONTROL") == "1" else np.random.default_rng(1).choice(224, 16, replace=False)
NOISE = {"after_clifford_depolarization": 0.003, "before_measure_flip_probability": 0.01}


def seconds_for(shots, rounds):
    circuit = stim.Circuit.generated("surface_code:rotated_memory_z", distance=15, rounds=rounds, **NOISE)
    bits, decoder = circuit.compile_sampler(seed=1).sample(shots), seamgrid.Decoder(circuit)
    chances = np.full(bits.shape, 0.01)
    for check in DEAD:
        chances[:, check : 224 * rounds : 224] = 0.5
    bits ^= (chances == 0.5) & (np.random.default_rng(1).random(bits.shape) < 0.5)
    events = circuit.compile_m2d_converter().convert(measurements=bits, append_observables=False)
    start = time.process_time()
    decoder.decode_batch(events, measurement_flip_probabilities=chances)
    return time.process_time() - start


short, long = seconds_for(32, 500), seconds_for(1, 16_000)
assert long < 2 * short + 0.5, f"16,000 rounds take {long:.2f} s as one shot, and {short:.2f} s as 32"
