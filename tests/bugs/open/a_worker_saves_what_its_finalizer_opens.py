"""A forked worker saves the shots of a first producer that it opens in one of its finalizers.

CONTROL=1 opens it before.
"""

import multiprocessing.util
import os

from nodes import CIRCUIT, Nodes, shots

nodes = Nodes(1)
nodes.start(0)
assert nodes.serve([0])


def put():
    global producer
    producer = nodes.client().open_producer("run", CIRCUIT)
    producer.append_shots(shots(300_000))


def work():
    if os.environ.get("CONTROL"):
        put()
    else:
        multiprocessing.util.Finalize(None, put, exitpriority=-1)


worker = multiprocessing.get_context("fork").Process(target=work)
worker.start()
worker.join()
assert nodes.client().open_producer("run", CIRCUIT).position.shot == 300_000
