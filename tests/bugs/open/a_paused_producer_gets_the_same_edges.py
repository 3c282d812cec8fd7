"""A shot has the edges that it has undisturbed, though its producer pauses for longer than `seal_after_s`.

CONTROL=1 leaves out the pause.
"""

import subprocess

import numpy as np
import seamgrid
import stim
from admin_lab import CONTROL, Lab

lab = Lab(3, "[limits]\nseal_after_s = 2")
# The edges between rounds are far likelier than those to the boundary.
model = stim.DetectorErrorModel(
    "repeat 9 {\nerror(0.1) D0 D1\nerror(1e-9) D0 L0\ndetector(0, 0) D0\n"
    "shift_detectors(0, 1) 1\n}\ndetector(0, 0) D0"
)
shot = np.isin(np.arange(10), [3, 7])


def edges(cluster, name, pause_s):
    with cluster.open_producer(name, model) as producer:
        producer.append(shot[:5])
        producer.flush(30)
        subprocess.run(["sh", "-c", f"kill -STOP $PPID; sleep {pause_s}; kill -CONT $PPID"], check=True)
        try:
            producer.append(shot[5:])
            producer.flush(30)
        except seamgrid.ShotSealed:
            producer.seal(30)
    with cluster.open_consumer(name) as consumer:
        return consumer.read(30).edges.tolist()


with seamgrid.Cluster(lab.file) as cluster:
    calm, paused = edges(cluster, "calm", 0), edges(cluster, "paused", 0 if CONTROL else 15)
assert calm == paused, f"{calm} became {paused}"
