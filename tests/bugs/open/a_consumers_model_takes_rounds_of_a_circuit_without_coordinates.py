"""`consumer.model` takes single rounds of a circuit with perfect readout. CONTROL=1 has noisy readout."""

import os

import stim
from nodes import Nodes

import seamgrid

nodes = Nodes(1)
nodes.start(0)
if not nodes.serve([0], seconds=600):
    raise RuntimeError("the node didn't start")
CYCLE = "X_ERROR(0.05) 0 1 2 \n MZZ 0 1 1 2 \n DETECTOR rec[-2] rec[-4] \n DETECTOR rec[-1] rec[-3]"
END = f"""
M({0.01 if os.environ.get("CONTROL") == "1" else 0}) 0 1 2
DETECTOR rec[-3] rec[-2] rec[-5]
DETECTOR rec[-2] rec[-1] rec[-4]
OBSERVABLE_INCLUDE(0) rec[-1]
"""
client, refusal = nodes.client(), None
client.open_producer("q", stim.Circuit(f"MPAD 0 0 \n REPEAT 30 {{ \n {CYCLE} \n }} {END}"))
try:
    client.open_producer("q", client.open_consumer("q").model).append([0, 0])
except seamgrid.Error as error:
    refusal = error
assert refusal is None, refusal
