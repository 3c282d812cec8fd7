"""In a worker, a device's `seal(timeout=1)` ends while the cluster is away. CONTROL=1 has a producer."""

import multiprocessing

import numpy as np
import seamgrid
import stim
from release_lab import *

lab = Lab(1)
lab.start(0)
assert lab.serve()
circuit = stim.Circuit.generated(
    "repetition_code:memory", distance=5, rounds=30, before_round_data_depolarization=0.03
)


def work():
    cluster = seamgrid.Cluster(lab.file)
    stream = (cluster.open_producer if CONTROL else cluster.open_device)("s", circuit)
    (stream.append if CONTROL else stream.append_measurements)(np.zeros(60, bool))
    os.kill(lab.running[0].pid, signal.SIGKILL)
    try:
        stream.seal(timeout=1)
    except TimeoutError:
        pass
    os._exit(0)


worker = multiprocessing.get_context("fork").Process(target=work)
worker.start()
worker.join(120)
status = worker.exitcode
worker.kill()
assert status == 0, f"after 120 s, the worker's status is {status}"
