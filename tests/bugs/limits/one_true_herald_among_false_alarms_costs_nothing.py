"""One herald that erases an edge adds no errors to a circuit whose other heralds are mostly false alarms.

It gives the model erasures, and then any herald that fires keeps its edges from backing others.
CONTROL=1 has fewer false alarms.
"""

import os
import sys
from pathlib import Path

import stim

import seamgrid

sys.path.append(str(Path(__file__).parents[3] / "bench"))
from variants import memory, with_false_alarms

plain = with_false_alarms(memory(5, 0.004), 0.01 if os.environ.get("CONTROL") == "1" else 0.1, 0.001)
# The new herald is so rare that it leaves the shots as they were.
at = next(k for k, step in enumerate(plain) if step.name == "R") + 1
mixed = plain[:at] + stim.Circuit("HERALDED_ERASE(1e-6) 27\nDETECTOR(27, -1, 0) rec[-1]") + plain[at:]
events, flips = mixed.compile_detector_sampler(seed=1).sample(100_000, separate_observables=True)
without = (seamgrid.Decoder(plain).decode_batch(events[:, 1:]) != flips).sum()
with_it = (seamgrid.Decoder(mixed).decode_batch(events) != flips).sum()
assert with_it < 1.05 * without, f"{with_it} errors for {without}"
