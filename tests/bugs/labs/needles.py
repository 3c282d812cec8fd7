"""Splits noise with one harmful burst among 111,930 others, under a decoder's model that isn't the noise's."""

import itertools
import json
import os

import numpy as np
import seamgrid
import stim
from common import TMP, sweep

LINKS = ["D0 L0", *(f"D{i} D{i + 1}" for i in range(19)), "D19"]  # A repetition code of distance 21.
ASIDE = [f"D{i}" for i in range(20, 62)]  # On no chain.


def split(harmful, grazed, believed, rule, seed):
    """Each harmless burst has the links `grazed`. CONTROL=1 leaves those bursts out."""
    harmless = [] if os.environ.get("CONTROL") == "1" else itertools.combinations(ASIDE, 4)
    errors = [(0.001, [edge]) for edge in LINKS + ASIDE]
    errors += [(1e-8, burst) for burst in (harmful, *([*four, *grazed] for four in harmless))]
    width = 1 + max(int(word[1:]) for word in " ".join(believed).split() if word[0] == "D")
    lines = [f"E({p}) " + " ".join(edges).replace("D", "X").replace("L0", f"X{width}") for p, edges in errors]
    lines += [f"M {qubit}\nDETECTOR rec[-1]" for qubit in range(width)]
    (TMP / "c.stim").write_text("\n".join([*lines, f"M {width}\nOBSERVABLE_INCLUDE(0) rec[-1]"]))
    (TMP / "m.dem").write_text("\n".join(believed))
    entry = f'circuit = "c.stim"\ndecoder_dem = "m.dem"\nrule = "{rule}"\nestimator = "splitting"'
    sweep(entry + "\nmax_relative_error = 0.2", "--plots=false", "--seed", os.environ.get("SEED", seed))
    (point,) = json.loads((TMP / "out/report.json").read_text())["points"]
    return point["per_shot_high"]


def least_rate(harmful, believed, rule):
    """Of that burst with any one link, by the product's own decoder."""
    model = stim.DetectorErrorModel("\n".join(believed))
    shots = np.zeros((len(LINKS), model.num_detectors + 1), bool)
    for shot, link in zip(shots, LINKS, strict=True):
        for word in " ".join([*harmful, link]).split():
            shot[int(word[1:]) if word[0] == "D" else -1] ^= True
    wrong = seamgrid.Decoder(model, rule=rule).decode_batch(shots[:, :-1])[:, 0] != shots[:, -1]
    return 0.9 * 1e-8 * 0.001 * wrong.sum()
