"""With one check leaked for 200 rounds, soft input makes at most three times PyMatching's errors."""

import os

import numpy as np
import pymatching
import seamgrid
import stim

leak = 5 if os.environ.get("CONTROL") == "1" else 200
base = stim.Circuit.generated(
    "repetition_code:memory", distance=5, rounds=210, after_clifford_depolarization=0.002
)


def with_readout(chances):
    left, lines = iter(chances), []
    for step in base.flattened():
        lines += (
            [f"{step.name}({next(left)}) {t.value}" for t in step.targets_copy()]
            if step.num_measurements
            else [str(step)]
        )
    return stim.Circuit("\n".join(lines))


chances = np.full(base.num_measurements, 0.01)
decoder = seamgrid.Decoder(with_readout(chances))
chances[21 : 21 + 4 * leak : 4] = 0.5
true = with_readout(chances)
events, flips = true.compile_detector_sampler(seed=1).sample(4000, separate_observables=True)
own = (
    decoder.decode_batch(events, measurement_flip_probabilities=np.tile(chances, (4000, 1))) != flips
).sum()
theirs = (
    pymatching.Matching(true.detector_error_model(decompose_errors=True)).decode_batch(events) != flips
).sum()
assert own <= 3 * theirs + 10, f"{own} logical errors, where PyMatching makes {theirs}"
