"""A good patch decodes about as well as with PyMatching, though one heavy edge joins it to a noisy patch. CONTROL=1 leaves that edge out."""

import math
import os
import sys
import numpy as np
import pymatching
import seamgrid

random = np.random.default_rng(2)
NOISY, LINK = float(os.environ.get("NOISY", 0.4)), float(os.environ.get("LINK", 15))
edges = {}


def patch(first, d, observable, across, along):
    for row in range(d):
        for column in range(d - 1):
            node = first + row * (d - 1) + column
            if column == 0:
                edges[node, -1] = (across(), {observable})
            edges[node, -1 if column == d - 2 else node + 1] = (across(), set())
            if row < d - 1:
                edges[node, node + d - 1] = (along(), set())


good = lambda: float(random.choice([2, 3, 7]))
patch(0, 9, 0, good, good)
patch(72, int(os.environ.get("SMALL", 3)), 1, lambda: NOISY, lambda: NOISY)
if not os.environ.get("CONTROL"):
    edges[71, 72] = (LINK, set())
nodes, count = max(map(max, edges)) + 1, 200_000
events, flips = np.zeros((nodes + 1, count), np.uint8), np.zeros(count, np.uint8)
for (a, b), (weight, ids) in edges.items():
    hit = random.random(count) < 1 / (1 + math.exp(min(weight, 99)))
    events[a] ^= hit
    events[b] ^= hit
    if 0 in ids:
        flips ^= hit


def errors(decoder):
    for (a, b), (weight, ids) in edges.items():
        if b < 0:
            decoder.add_boundary_edge(a, fault_ids=ids, weight=weight)
        else:
            decoder.add_edge(a, b, fault_ids=ids, weight=weight)
    return int((decoder.decode_batch(events[:nodes].T.copy())[:, 0] != flips).sum())


ours, theirs = errors(seamgrid.Decoder()), errors(pymatching.Matching())
print(ours, theirs)
sys.exit(ours > 1.8 * theirs)
