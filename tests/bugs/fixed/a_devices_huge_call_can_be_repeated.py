"""A worker's device takes nothing of a call that can never have room. CONTROL=1 makes calls that can."""

import multiprocessing
import os

import numpy as np
import stim
from nodes import Nodes

import seamgrid

nodes = Nodes(1)
nodes.file.write_text(nodes.file.read_text() + "[limits]\nstream_unread_mib = 2\n")
nodes.start(0)
if not nodes.serve([0], seconds=600):
    raise RuntimeError("the node didn't start")
circuit = stim.Circuit(
    "E(0.1) X0 X47\n" + "".join(f"M(0.1) {q}\nDETECTOR({q}, 0) rec[-1]\n" for q in range(48))
)
count = 200_000 if os.environ.get("CONTROL") == "1" else 1_500_000
shots = np.random.default_rng(1).integers(2, size=(count, 48), dtype=np.uint8)


def work():
    device, returned = nodes.client().open_device("own", circuit, when_full="raise"), 0
    try:
        while True:
            device.append_measurements(shots)
            returned += count
    except (seamgrid.BacklogFull, seamgrid.Error, TimeoutError):
        taken = device.position.shot - returned
    nodes.client().delete_stream("own")
    return taken


with multiprocessing.get_context("fork").Pool(1) as pool:
    taken = pool.apply(work)
assert taken == 0, f"a call that raised has taken {taken} shots"
