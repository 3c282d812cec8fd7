"""A worker's call that is refused has taken nothing, however large it is. CONTROL=1 makes calls that fit a batch."""

import multiprocessing
import os

import numpy as np
from nodes import Nodes

import seamgrid

nodes = Nodes(1)
nodes.file.write_text(nodes.file.read_text() + "[limits]\nstream_unread_mib = 2\n")
nodes.start(0)
if not nodes.serve([0], seconds=600):
    raise RuntimeError("the node didn't start")
model = seamgrid.Model.from_detector_error_model("\n".join(f"error(0.1) D{i}" for i in range(48)))
shots = np.random.default_rng(1).random((1000 if os.environ.get("CONTROL") == "1" else 150_000, 48)) < 0.3


def work():
    producer, returned = nodes.client().open_producer("own", model, when_full="raise"), 0
    try:
        while True:
            producer.append_shots(shots)
            returned += len(shots)
    except (seamgrid.BacklogFull, TimeoutError) as error:
        return type(error).__name__, producer.acknowledged - returned * model.rounds


with multiprocessing.get_context("fork").Pool(1) as pool:
    error, saved = pool.apply(work)
assert (error, saved) == ("BacklogFull", 0), f"a call raised {error}, with {saved} of its rounds saved"
