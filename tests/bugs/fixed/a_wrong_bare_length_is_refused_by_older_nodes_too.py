"""A count of passes is refused on c5f07634's nodes too. CONTROL=1 has new nodes."""

import os

import numpy as np
import seamgrid
import stim
from nodes import Nodes

CONTROL = os.environ.get("CONTROL") == "1"

CYCLE = """
X_ERROR(0.01) 0 1 2 3 4
CX 0 3 1 3 1 4 2 4
M(0.01) 3 4
DETECTOR(0, 0) rec[-2] rec[-6]
DETECTOR(1, 0) rec[-1] rec[-5]
SHIFT_COORDS(0, 1)
"""
END = """
M 0 1 2
DETECTOR(0, 0) rec[-3] rec[-2] rec[-5] rec[-7]
DETECTOR(1, 0) rec[-2] rec[-1] rec[-4] rec[-6]
OBSERVABLE_INCLUDE(0) rec[-1]
"""
short, long = (
    stim.Circuit(f"MPAD 0 0 0 0 \n REPEAT {passes} {{ \n {CYCLE} \n }} \n {END}") for passes in (30, 60)
)
nodes = Nodes(1)
nodes.start(0, None if CONTROL else {"PATH": f"{os.environ['FIFTH_RELEASE']}/.venv/bin:{os.environ['PATH']}"})
if not nodes.serve([0], seconds=600):
    raise RuntimeError("the node didn't start")
client = nodes.client()
with client.open_device("q", short) as device:
    device.append_measurements(short.compile_sampler().sample(3))
try:
    device = client.open_device("q", short, rounds_per_shot=60)
except seamgrid.Error as error:
    raise SystemExit(0 if "could count either" in str(error) else str(error)) from None
device.append_measurements(np.ravel(long.compile_sampler().sample(100)))
assert device.position == (103, 0), f"3 shots and 100 of 60 passes end at {device.position}"
