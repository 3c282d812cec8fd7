"""A blocking producer of 5-round shots waits while another user's long shots fill the node, and then goes on.

CONTROL=1 deletes those first.
"""

import threading


import numpy as np
import stim
from common import TMP
from nodes import CIRCUIT
from release_lab import CONTROL, Lab

import seamgrid

lab = Lab(1, tls=True, limits="node_unread_mib = 32")
lab.start(0)
if not lab.serve():
    raise RuntimeError("the node didn't start")
for user in ("ada", "bob"):
    lab.ask("user", "add", user, "--out", TMP / user)
ada, bob = (seamgrid.Cluster(TMP / user / "cluster.toml") for user in ("ada", "bob"))
short = bob.open_device("short", CIRCUIT)
bits = CIRCUIT.compile_sampler(seed=1).sample(20_000)
circuit = stim.Circuit.generated(
    "repetition_code:memory",
    distance=49,
    rounds=30,
    before_round_data_depolarization=0.01,
    before_measure_flip_probability=0.01,
)
longs = [
    ada.open_device(f"q{n}", circuit, soft_readout=True, core=0, rounds_per_shot=1_000_000) for n in range(2)
]
chances = np.random.default_rng(1).random(48 * 10_000) ** 8 / 2
try:
    for n in range(198):
        longs[n % 2].append_measurements(np.zeros(len(chances), bool), flip_probabilities=chances)
        longs[n % 2].flush(20)
    raise RuntimeError("ada's shots fitted")
except seamgrid.Error as error:
    print("ada:", error)


def make_room():
    for n in range(2):
        ada.delete_stream(f"q{n}")


said, ended = [], []


def work():
    try:
        short.append_measurements(bits)
        short.flush(60)
    except seamgrid.Error as error:
        said.append(error)
        short.seal()  # As the error says.


if CONTROL:
    make_room()
worker = threading.Thread(target=work, daemon=True)
worker.start()
reader = threading.Thread(target=lambda: ended.append(sum(u.completes_shot for u in short)), daemon=True)
reader.start()
worker.join(8)  # It may wait all this time.
if not CONTROL:
    print("bob waits:", worker.is_alive())
    make_room()
worker.join(60)
short.close()
reader.join(60)
ended = sum(ended)
print(ended, "shots ended")
assert not said and ended == len(bits), f"{ended} of bob's {len(bits)} shots ended, and he was told: {said}"
