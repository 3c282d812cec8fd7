"""`--model_mib` bounds the models of all a user's streams, also with `replicas`. CONTROL=1 has one cell."""

import contextlib

from operator_lab import *
from seamgrid.circuits import modular_memory

lab = Lab(3 if CONTROL else 6, "replicas = 3")
lab.run("user", "limit", "default", "--model_mib", 1)
cluster = seamgrid.Cluster(lab.file)
for point in range(100):
    circuit = modular_memory(distance=9, rounds=9, p_bulk=0.001 + point * 1e-5, p_seam=0.03)
    with contextlib.suppress(seamgrid.Error):
        cluster.open_producer(f"point {point}", circuit).close()
held = len(lab.streams()) * min(file.stat().st_size for file in TMP.glob("node?/models/" + 64 * "?"))
assert held <= 2**20, f"the user's models take {held} bytes"
