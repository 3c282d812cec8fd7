"""A pool's worker that has `faulthandler` on SIGTERM saves its shots when the pool is left.

CONTROL=1 registers no handler.
"""

import faulthandler
import multiprocessing
import os
import signal
import threading

from nodes import CIRCUIT, Nodes, shots

nodes = Nodes(1)
nodes.start(0)
assert nodes.serve([0])
node = nodes.running[0].pid


def task(name):
    global producer
    if not os.environ.get("CONTROL"):
        faulthandler.register(signal.SIGTERM, chain=True)
    producer = nodes.client().open_producer(name, CIRCUIT)
    os.kill(node, signal.SIGSTOP)
    producer.append_shots(shots(300_000))


saved = []
for attempt in range(3):
    with multiprocessing.get_context("fork").Pool(1) as pool:
        pool.apply(task, [f"run {attempt}"])
        (wake := threading.Timer(1, os.kill, [node, signal.SIGCONT])).start()
    wake.join()
    saved.append(nodes.client().open_producer(f"run {attempt}", CIRCUIT).position.shot)
assert set(saved) == {300_000}, saved
