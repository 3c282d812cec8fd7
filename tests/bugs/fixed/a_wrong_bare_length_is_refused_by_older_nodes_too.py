"""A count of passes is refused for a stream of another length, also on c689fd7a's nodes. CONTROL=1 has new nodes."""

import numpy as np
import seamgrid
import stim
from t13_lab import CONTROL, cluster

CYCLE = "X_ERROR(0.01) 0 1 2 3 4 \n CX 0 3 1 3 1 4 2 4 \n M(0.01) 3 4 \n DETECTOR(0, 0) rec[-2] rec[-6] \n DETECTOR(1, 0) rec[-1] rec[-5] \n SHIFT_COORDS(0, 1)"
END = "M 0 1 2 \n DETECTOR(0, 0) rec[-3] rec[-2] rec[-5] rec[-7] \n DETECTOR(1, 0) rec[-2] rec[-1] rec[-4] rec[-6] \n OBSERVABLE_INCLUDE(0) rec[-1]"
short, long = (
    stim.Circuit(f"MPAD 0 0 0 0 \n REPEAT {passes} {{ \n {CYCLE} \n }} \n {END}") for passes in (30, 60)
)
client = cluster(old=not CONTROL).client()
with client.open_device("q", short) as device:
    device.append_measurements(short.compile_sampler().sample(3))
try:
    device = client.open_device("q", short, rounds_per_shot=60)
except seamgrid.Error as error:
    raise SystemExit(print(error))
device.append_measurements(np.ravel(long.compile_sampler().sample(100)))
assert device.position == (103, 0), f"3 shots and 100 of 60 passes end at {device.position}"
