"""A refused soft circuit leaves a running device its stream, also in shots of three rounds. CONTROL=1 doesn't try it."""

import numpy as np
import seamgrid
import stim
from release_lab import *
from seamgrid.circuits import error_model

lab = Lab(1)
lab.start(0)
assert lab.serve()
code = stim.Circuit.generated(
    "repetition_code:memory", distance=5, rounds=3, before_round_data_depolarization=0.03
)
read = lambda how: stim.Circuit(str(code).replace("MR 1 3 5 7", how))
own = read("X_ERROR(0.01) 1 3 5 7\nMR 1 3 5 7")
other = read("X_ERROR(0.009) 1 3 5 7\nTICK\nX_ERROR(0.001) 1 3 5 7\nMR 1 3 5 7")
cluster = seamgrid.Cluster(lab.file)
options = {"dem": error_model(own), "soft_readout": True}
bits = own.compile_sampler(seed=1).sample(4).ravel()
give = lambda to, piece: (
    to.append_measurements(piece, flip_probabilities=np.where(np.arange(len(piece)) % 17 < 12, 0.01, 0)),
    to.flush(),
)
half = len(bits) // 2
device = cluster.open_device("s", own, **options)
give(device, bits[:half])
try:
    if not CONTROL:
        give(cluster.open_device("s", other, **options), bits[half:])
        sys.exit("the other circuit was taken, so this script needs another")
except seamgrid.Error as error:
    say(error)
try:
    give(device, bits[half:])
except seamgrid.Error as error:
    raise AssertionError(f"the refused circuit replaced the running device: {error}") from None
