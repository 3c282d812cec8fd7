"""A sweep on a clone of the disk leaves the original's streams, though no node has a connection from it."""

import os
import shutil
from common import TMP
from harness import Cluster, paused, wait_until
from sweeping import Sweep
from sweep.test_others_runs import CLOCKED, as_a_clone, streams_of

cluster = Cluster(TMP / "cluster")
cluster.up("--nodes", 1)
sweep = Sweep(TMP, CLOCKED, seconds=900)
original = sweep.start(cluster)
try:
    wait_until(sweep.shots)
    with paused(original.pid):
        cluster.down()
        cluster.up()
        before = streams_of(cluster)
        if os.environ.get("CONTROL"):  # A copy has another inode.
            sweep.out = shutil.copytree(sweep.out, TMP / "copy")
        sweep.start(cluster, "--plots=false", "--seconds", 0.1, env=as_a_clone(TMP)).wait()
        after = streams_of(cluster)
finally:
    original.kill()
    cluster.destroy()
assert after == before != set(), f"{len(after)} of its {len(before)} streams are left"
