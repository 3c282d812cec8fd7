"""A soft device whose circuit is refused doesn't open a stream with another circuit's shot under way. CONTROL=1 has a circuit that is taken."""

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
other = read("X_ERROR(0.009) 1 3 5 7\n" + ("" if CONTROL else "X_ERROR(0.001) 1 3 5 7\n") + "MR !1 3 5 7")
cluster, options = seamgrid.Cluster(lab.file), {"dem": error_model(own), "soft_readout": True}
bits = own.compile_sampler(seed=1).sample(1).ravel()
chances = np.append(np.full(len(bits) - 5, 0.01), np.zeros(5))  # The data are read without noise.
device = cluster.open_device("s", own, **options)
device.append_measurements(bits[:60], flip_probabilities=chances[:60])
device.flush()
try:
    cluster.open_device("s", other, **options)
except seamgrid.Error:
    device.append_measurements(bits[60:], flip_probabilities=chances[60:])
    device.flush()
else:
    raise AssertionError("it opened, and so took the stream from the running device")
