"""A pool's task that appends under a SIGTERM handler of its own, and then puts the old one back, loses no shots.

CONTROL=1 sets no handler.
"""

import multiprocessing
import os
import signal
import threading

from nodes import CIRCUIT, Nodes, shots

nodes = Nodes(1)
nodes.start(0)
assert nodes.serve([0])
node = nodes.running[0].pid


def task():
    global producer
    old = None if os.environ.get("CONTROL") else signal.signal(signal.SIGTERM, print)
    producer = nodes.client().open_producer("run", CIRCUIT)
    os.kill(node, signal.SIGSTOP)
    producer.append_shots(shots(300_000))
    if old is not None:
        signal.signal(signal.SIGTERM, old)


with multiprocessing.get_context("fork").Pool(1) as pool:
    pool.apply(task)
    (wake := threading.Timer(2, os.kill, [node, signal.SIGCONT])).start()
wake.join()
assert nodes.client().open_producer("run", CIRCUIT).position.shot == 300_000
