"""No rule makes a tenth more errors than a simpler one. CONTROL=1 has codes that correct every single fault."""

import os

import stim

import seamgrid

CONTROL = os.environ.get("CONTROL") == "1"
worse = []
for code, distance, rounds, others, rules in (
    ("surface_code:rotated_memory_z", 2, 21, 0.0001, ("plain", "correlated")),
    ("color_code:memory_xyz", 3, 10, 0.001, ("correlated", "ensemble")),
):
    circuit = stim.Circuit.generated(
        "surface_code:rotated_memory_z" if CONTROL else code,
        distance=3 if CONTROL else distance,
        rounds=rounds,
        after_clifford_depolarization=0.001,
        before_round_data_depolarization=others,
        before_measure_flip_probability=others,
        after_reset_flip_probability=others,
    )
    events, flips = circuit.compile_detector_sampler(seed=1).sample(400_000, separate_observables=True)
    errors = [
        int((seamgrid.Decoder(circuit, rule=rule).decode_batch(events) != flips).sum()) for rule in rules
    ]
    if errors[1] > 1.1 * errors[0]:
        worse.append((code, dict(zip(rules, errors, strict=True))))
assert not worse, worse
