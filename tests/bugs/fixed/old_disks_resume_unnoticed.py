"""A disk that goes back to just before a round loses no acknowledged round, though the round's other holder is away. Waiting is fine."""

import os

import seamgrid
import snapshots as cluster

cluster.found(3)
cluster.write("s", 1, 10)
cluster.kill(2)
cluster.snapshot(0)
cluster.write("s", 1, 20)  # Nodes 0 and 1 have these.
cluster.kill(0, 1)
if not os.environ.get("CONTROL"):
    cluster.restore(0)
cluster.start(0, 2)
try:
    kept = seamgrid.Cluster(cluster.FILE).open_producer("s", cluster.CIRCUIT).position.shot
except seamgrid.Error:
    raise SystemExit(0) from None
assert kept == 20, f"20 shots were acknowledged, and the stream goes on from {kept}"
