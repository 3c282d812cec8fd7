"""A good code decodes about as in PyMatching, though its check matrix also holds a very noisy one.

CONTROL=1 leaves the noisy code out.
"""

import os

import numpy as np
import pymatching
import seamgrid

line, noisy = np.eye(4, 5) + np.eye(4, 5, 1), 0 if os.environ.get("CONTROL") else 150
checks = np.zeros((20 + noisy, 42 + noisy), np.uint8)
checks[:20, :41] = np.hstack([np.kron(line, np.eye(5)), np.kron(np.eye(4), line.T)])
checks[20:, 41:] = np.eye(noisy, noisy + 1) + np.eye(noisy, noisy + 1, 1)
checks = checks[:, checks.any(axis=0)]
faults = (np.arange(checks.shape[1]) < 5).astype(np.uint8)[None]
errors = np.zeros(2, int)
for draw in map(np.random.default_rng, range(10)):
    chances = np.r_[10 ** draw.uniform(-3, -0.7, 41), np.full(checks.shape[1] - 41, 0.4)]
    chances[draw.random(len(chances)) < 0.05] = 0.5
    flips = (draw.random((3000, len(chances))) < chances).astype(np.uint8)
    for index, module in enumerate((seamgrid, pymatching)):
        decoder = module.Matching.from_check_matrix(checks, np.log(1 / chances - 1), faults_matrix=faults)
        errors[index] += (decoder.decode_batch(flips @ checks.T % 2) != flips @ faults.T % 2).sum()
print("errors, and PyMatching's:", *errors)
assert errors[0] <= 1.5 * errors[1] + 20
