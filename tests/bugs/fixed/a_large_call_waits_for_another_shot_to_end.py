"""A worker's large call that only another device's shot under way keeps out gets BacklogFull, not "can't be finished".

CONTROL=1 ends the other shot first.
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
LONG, CALL = int(os.environ.get("LONG", 450_000)), int(os.environ.get("CALL", 4000))


def give(device, count):
    chances = np.random.default_rng(1).random(count) ** 8 / 2
    device.append_measurements(np.zeros(count, bool), flip_probabilities=chances)


def work():
    client = nodes.client()
    short = client.open_device("short", circuit, soft_readout=True, when_full="raise")
    long = client.open_device("long", circuit, soft_readout=True, core=0, rounds_per_shot=LONG)
    for _ in range(LONG // 10_000):
        give(long, 48 * 10_000)

    def call():
        try:
            give(short, CALL * circuit.num_measurements)  # Whole shots of 30 rounds, to an empty stream.
        except seamgrid.BacklogFull as error:
            return f"retry: {error}"
        except seamgrid.Error as error:
            return f"fatal: {error}"
        return "taken"

    first = None if os.environ.get("CONTROL") == "1" else call()
    print(first)
    give(long, 49)
    long.close()
    assert any(update.completes_shot for update in list(long))
    long.confirm(b"")
    end = time.monotonic() + 30
    while (second := call()) != "taken" and time.monotonic() < end:
        time.sleep(0.3)
    return first, second


with multiprocessing.get_context("fork").Pool(1) as pool:
    first, second = pool.apply(work)
assert first != "taken", "the other shot was too short to keep the call out"
assert second == "taken", second
assert not str(first).startswith("fatal"), (
    f"the same call was taken once the other shot had ended, but was first told {first}"
)
