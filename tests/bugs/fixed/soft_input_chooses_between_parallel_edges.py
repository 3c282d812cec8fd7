"""Soft input corrects any one erased result at distance 2. CONTROL=1 takes distance 3."""

import os

import numpy as np
import stim

import seamgrid

circuit = stim.Circuit.generated(
    "surface_code:rotated_memory_z",
    distance=3 if os.environ.get("CONTROL") == "1" else 2,
    rounds=4,
    after_clifford_depolarization=0.001,
    before_measure_flip_probability=0.02,
)
erased = np.eye(circuit.num_measurements, dtype=bool)  # In shot k, result k is erased and read wrongly.
bits = circuit.without_noise().compile_sampler(seed=1).sample(len(erased)) ^ erased
events, flips = circuit.compile_m2d_converter().convert(measurements=bits, separate_observables=True)
try:
    predictions = seamgrid.Decoder(circuit).decode_batch(
        events, measurement_flip_probabilities=np.where(erased, 0.5, 1e-6)
    )
except seamgrid.Error as error:
    raise AssertionError(f"it is refused: {error}") from None
assert np.array_equal(predictions, flips), "an erased result is a logical error"
