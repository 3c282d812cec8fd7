"""A worker's call that open streams' reserves keep out for ever is taken or refused, and not told to retry.

CONTROL=1 opens no other streams.
"""

import multiprocessing
import os
import time

import numpy as np
import stim
from nodes import Nodes

import seamgrid

nodes = Nodes(1)
nodes.file.write_text(nodes.file.read_text() + "[limits]\nnode_unread_mib = 64\n")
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
CALL = int(os.environ.get("CALL", 4000))


def give(device, count):
    chances = np.random.default_rng(1).random(count) ** 8 / 2
    device.append_measurements(np.zeros(count, bool), flip_probabilities=chances)


def work():
    client = nodes.client()
    device = client.open_device("short", circuit, soft_readout=True, when_full="raise")
    count = 0 if os.environ.get("CONTROL") == "1" else 1000  # Their reserves take 62 MiB.
    _kept_open = [
        client.open_device(f"idle{n}", circuit, core=4000, rounds_per_shot=100_000) for n in range(count)
    ]
    end = time.monotonic() + 15
    while time.monotonic() < end:
        try:
            give(device, CALL * circuit.num_measurements)  # No stream holds a round.
            return "taken"
        except seamgrid.BacklogFull as error:
            outcome = f"retry: {error}"
            time.sleep(1)
        except seamgrid.Error as error:
            return f"refused: {error}"
    return outcome


with multiprocessing.get_context("fork").Pool(1) as pool:
    outcome = pool.apply(work)
print(outcome)
assert not outcome.startswith("retry"), (
    f"no stream has a round to read or a shot to end, but the call is told {outcome}"
)
