"""`ensemble` makes a tenth fewer errors than `accurate` under biased noise too. CONTROL=1 has no bias."""

import os
import sys
from pathlib import Path

import seamgrid

sys.path.append(str(Path(__file__).parents[3] / "bench"))
from variants import memory, with_xzzx_bias

if os.environ.get("CONTROL") == "1":
    circuit = memory(7, 0.008, task="rotated_memory_x")
else:
    circuit = with_xzzx_bias(memory(5, 0.015), 100)
events, flips = circuit.compile_detector_sampler(seed=1).sample(10_000, separate_observables=True)
accurate, ensemble = (
    (seamgrid.Decoder(circuit, rule=rule).decode_batch(events) != flips).sum()
    for rule in ("accurate", "ensemble")
)
assert ensemble < 0.9 * accurate, f"{ensemble} errors for {accurate}"
