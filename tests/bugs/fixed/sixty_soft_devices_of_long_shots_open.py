"""One user opens 60 soft devices of 10,000 rounds at distance 15, under the default limits. CONTROL=1 has 1,000 rounds."""

import os
import seamgrid
import stim
from nodes import Nodes

CONTROL = os.environ.get("CONTROL") == "1"
nodes = Nodes(1)
nodes.start(0)
if not nodes.serve([0], seconds=600):
    raise RuntimeError("the node didn't start")

circuit = stim.Circuit.generated(
    "surface_code:rotated_memory_z",
    distance=15,
    rounds=20,
    after_clifford_depolarization=0.003,
    before_measure_flip_probability=0.01,
)
client, devices = nodes.client(), []
for n in range(60):
    try:
        devices.append(
            client.open_device(
                f"q{n}", circuit, soft_readout=True, rounds_per_shot=1000 if CONTROL else 10_000
            )
        )
    except seamgrid.Error as error:
        raise AssertionError(f"after {n} devices: {error}") from None
