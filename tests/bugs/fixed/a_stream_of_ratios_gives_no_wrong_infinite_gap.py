"""A streamed prediction with an infinite gap is never wrong, also if the graph's weights are far apart.

CONTROL=1 gives the graph as an error model.
"""

import os
import sys

import numpy as np
from nodes import Nodes

import seamgrid

nodes = Nodes(1)
nodes.start(0)
if not nodes.serve([0], seconds=600):
    raise RuntimeError("the node didn't start")
decoder = seamgrid.Decoder.from_check_matrix(
    [[1, 1, 0], [0, 0, 1]], weights=[1, 2, 10], faults_matrix=[[1, 0, 0]], use_virtual_boundary_node=True
)
if os.environ.get("CONTROL") == "1":
    decoder = seamgrid.Decoder("error(0.27) D0 L0\nerror(0.12) D0\nerror(0.000045) D1")
with nodes.client().open_producer("graph", decoder.model) as producer:
    producer.append_shots(np.array([[1, 0]], bool))  # The second column's error, which flips nothing.
try:
    shot = nodes.client().open_consumer("graph", gaps=True).read_shots(600)
except seamgrid.Error as error:
    sys.exit(0 if "gaps" in str(error) else str(error))
assert not (shot.observables.any() and np.isinf(shot.gaps).all()), "a wrong prediction has an infinite gap"
