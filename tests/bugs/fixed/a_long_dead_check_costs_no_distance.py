"""With one check dead for 600 rounds, hard input makes at most twice PyMatching's errors. CONTROL=1 has 25 rounds."""

import os

import pymatching
import stim

import seamgrid

rounds, shots = (25, 100_000) if os.environ.get("CONTROL") == "1" else (600, 2000)
code = stim.Circuit.generated(
    "repetition_code:memory",
    distance=5,
    rounds=rounds,
    after_clifford_depolarization=0.001,
    before_round_data_depolarization=0.001,
    before_measure_flip_probability=0.001,
)
circuit = stim.Circuit(str(code).replace("MR ", "X_ERROR(0.5) 3 \n MR "))
events, flips = circuit.compile_detector_sampler(seed=1).sample(shots, separate_observables=True)
own, theirs = (
    (decoder.decode_batch(events) != flips).sum()
    for decoder in (seamgrid.Decoder(circuit), pymatching.Matching.from_stim_circuit(circuit))
)
assert own <= 2 * theirs + 10, f"{own} logical errors, where PyMatching makes {theirs}"
