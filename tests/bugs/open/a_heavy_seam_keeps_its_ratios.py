"""A check matrix decodes about as in PyMatching, though a thin seam of heavy edges decides its errors.

CONTROL=1 gives the same chances as an error model.
"""

import os

import numpy as np
import pymatching
import seamgrid

d = 11
line = np.eye(d - 1, d) + np.eye(d - 1, d, 1)
checks = np.hstack([np.kron(line, np.eye(d)), np.kron(np.eye(d - 1), line.T)]).astype(np.uint8)
edges = np.arange(checks.shape[1])
faults = (edges < d).astype(np.uint8)[None]
row = np.where(edges < d * d, edges // d, (edges - d * d) // (d - 1) + 0.5)
errors = np.zeros(2, int)
for draw in map(np.random.default_rng, range(10)):
    weights = np.where(abs(row - 5.5) < 1, 2 * 7.5 ** draw.random(edges.size), 0.007)
    chances = 1 / (1 + np.exp(weights))
    flips = (draw.random((3000, edges.size)) < chances).astype(np.uint8)
    theirs = pymatching.Matching.from_check_matrix(checks, weights, faults_matrix=faults)
    ours = seamgrid.Matching.from_check_matrix(checks, weights, faults_matrix=faults)
    if os.environ.get("CONTROL"):
        targets = (
            " ".join(f"D{n}" for n in np.flatnonzero(checks[:, e])) + " L0" * int(e < d) for e in edges
        )
        ours = seamgrid.Matching("\n".join(f"error({p}) {t}" for p, t in zip(chances, targets, strict=True)))
    errors += [(m.decode_batch(flips @ checks.T % 2) != flips @ faults.T % 2).sum() for m in (ours, theirs)]
print("errors, and PyMatching's:", *errors)
assert errors[0] <= 2 * errors[1] + 20
