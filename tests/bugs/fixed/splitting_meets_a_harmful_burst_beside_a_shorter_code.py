"""Splitting meets the one burst that causes most failures, though harmless ones touch a shorter code.

CONTROL=1 leaves the harmless bursts out.
"""

import itertools
import json
import os

import numpy as np
import stim
from common import TMP, sweep

import seamgrid


def code(first, d, observable):
    inner = [f"D{first + i} D{first + i + 1}" for i in range(d - 2)]
    return [f"D{first} L{observable}", *inner, f"D{first + d - 2}"]


long, short, aside = code(0, 17, 0), code(16, 9, 1), [f"D{i}" for i in range(24, 48)]
harmless = [[*three, a, b] for three in itertools.combinations(aside[:17], 3) for a in short for b in long]
bursts = [long[4:12], *([] if os.environ.get("CONTROL") == "1" else harmless)]
lines = [f"error(0.001) {edge}" for edge in long + short + aside]
model = "\n".join(lines + ["error(1e-8) " + " ^ ".join(burst) for burst in bursts])
(TMP / "m.dem").write_text(model)

# That burst, and any one of the long code's other nine links, by the product's own decoder.
flips = np.array(
    [[4 <= i < 12 or i == extra for i in range(17)] for extra in range(17) if not 4 <= extra < 12]
)
decoder = seamgrid.Decoder(stim.DetectorErrorModel(model), rule="plain")
wrong = decoder.decode_batch(np.pad(np.diff(flips), ((0, 0), (0, 32))))[:, 0] != flips[:, 0]
least = 0.95 * 1e-8 * 0.001 * wrong.sum()

entry = 'dem = "m.dem"\nrule = "plain"\nestimator = "splitting"\nmax_relative_error = 0.2'
sweep(entry, "--plots=false", "--seed", os.environ.get("SEED", 1))
(point,) = json.loads((TMP / "out/report.json").read_text())["points"]
print(point["per_shot"], point["per_shot_high"], least)
assert point["per_shot_high"] > least, f"at most {point['per_shot_high']}, for over {least}"
