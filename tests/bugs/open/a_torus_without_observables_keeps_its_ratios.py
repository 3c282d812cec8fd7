"""A check matrix without a boundary decodes about as in PyMatching, though it names no observable.

CONTROL=1 names the observable.
"""

import os

import numpy as np
import pymatching
import seamgrid

ring = np.eye(9) + np.roll(np.eye(9), 1, axis=0)
checks = np.hstack([np.kron(ring, np.eye(9)), np.kron(np.eye(9), ring)]).astype(np.uint8)
row = np.r_[np.arange(81) // 9, np.arange(81) // 9 - 0.5]
faults = (row == 0).astype(np.uint8)[None]
options = {"faults_matrix": faults} if os.environ.get("CONTROL") else {}
errors = np.zeros(2, int)
for draw in map(np.random.default_rng, range(10)):
    weights = np.where(abs(row - 4.5) < 1, 2 * 7.5 ** draw.random(row.size), 0.007)
    flips = (draw.random((3000, row.size)) < 1 / (1 + np.exp(weights))).astype(np.uint8)
    for index, module in enumerate((seamgrid, pymatching)):
        found = module.Matching.from_check_matrix(checks, weights, **options).decode_batch(
            flips @ checks.T % 2
        )
        errors[index] += ((found if options else found @ faults.T % 2) != flips @ faults.T % 2).sum()
print("errors, and PyMatching's:", *errors)
assert errors[0] <= 1.4 * errors[1] + 20
