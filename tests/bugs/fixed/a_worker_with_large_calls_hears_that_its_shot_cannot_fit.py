"""A worker whose shot can never fit hears so, whatever its calls' size. CONTROL=1 makes calls of under 4 MiB."""

import multiprocessing
import os
import time

import numpy as np
import stim
from nodes import Nodes

import seamgrid

nodes = Nodes(1)
nodes.file.write_text(nodes.file.read_text() + "[limits]\nstream_unread_mib = 48\n")
nodes.start(0)
if not nodes.serve([0], seconds=600):
    raise RuntimeError("the node didn't start")
circuit = stim.Circuit.generated(
    "repetition_code:memory",
    distance=49,
    rounds=30,
    before_round_data_depolarization=0.01,
    before_measure_flip_probability=0.01,
)
bits = np.zeros(48 * (10_000 if os.environ.get("CONTROL") == "1" else 60_000), bool)
chances = np.random.default_rng(1).random(len(bits)) ** 8 / 2


def work():
    client, since = nodes.client(), time.monotonic()
    device = client.open_device(
        "own", circuit, soft_readout=True, when_full="raise", core=0, rounds_per_shot=1_000_000
    )
    try:
        while device.position.shot == 0:
            try:
                device.append_measurements(bits, flip_probabilities=chances)
                since = time.monotonic()
            except seamgrid.BacklogFull as error:
                if time.monotonic() - since > 30 and not device.poll():
                    return f"at {device.position} nothing can be read, and it is only told: {error}"
                time.sleep(0.3)
        print("the shot fitted")
    except seamgrid.Error as error:
        print(error)
        assert "can't be finished" in str(error), error
    finally:
        client.delete_stream("own")
    return None


with multiprocessing.get_context("fork").Pool(1) as pool:
    stuck = pool.apply(work)
assert not stuck, stuck
