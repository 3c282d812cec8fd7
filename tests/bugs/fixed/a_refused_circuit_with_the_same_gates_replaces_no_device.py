"""A soft circuit that is refused, and differs only in its noise, leaves a running device its stream. CONTROL=1 doesn't try it."""

import numpy as np
import seamgrid
import stim
from release_lab import *
from seamgrid.circuits import error_model

lab = Lab(1)
lab.start(0)
assert lab.serve()
code = stim.Circuit.generated(
    "repetition_code:memory", distance=5, rounds=30, before_round_data_depolarization=0.03
)
read = lambda how: stim.Circuit(str(code).replace("MR 1 3 5 7", how))
own = read("X_ERROR(0.01) 1 3 5 7\nMR 1 3 5 7")
other = read("X_ERROR(0.009) 1 3 5 7\nX_ERROR(0.001) 1 3 5 7\nMR 1 3 5 7")
cluster, options = seamgrid.Cluster(lab.file), {"dem": error_model(own), "soft_readout": True}
bits = own.compile_sampler(seed=1).sample(1).ravel()
chances = np.append(np.full(len(bits) - 5, 0.01), np.zeros(5))  # The data are read without noise.
give = lambda to, piece: (
    to.append_measurements(bits[piece], flip_probabilities=chances[piece]),
    to.flush(),
)
device = cluster.open_device("s", own, **options)
give(device, slice(60))
try:
    if not CONTROL:
        give(cluster.open_device("s", other, **options), slice(60, None))
        sys.exit("the other circuit was taken, so this script needs another")
except seamgrid.Error as error:
    say(error)
try:
    give(device, slice(60, None))
except seamgrid.Error as error:
    raise AssertionError(f"the refused circuit replaced the running device: {error}") from None
