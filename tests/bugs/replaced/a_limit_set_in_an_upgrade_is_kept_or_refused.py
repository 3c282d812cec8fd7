"""A new kind of limit holds, though a node of $FIRST_RELEASE comes back before the upgrade has reached it."""

import json

from first_release import OLD, cluster, old, start, stop, stop_old
from harness import PROGRAM, wait_until

stop_old()
nodes = [start(PROGRAM, node) for node in (0, 1)]
wait_until(
    lambda: cluster.run("user", "limit", "ada", "--cores", 1, "--weight", 3, check=False).returncode == 0
)
nodes.append(start(OLD / "seamgrid", 2))
stop(nodes[0])
old("user", "limit", "ada", "--streams", 8, "--cluster", cluster.file, check=False)
stop(*nodes)
cluster.up()
(ada,) = json.loads(cluster.run("user", "list", "--json").stdout)
assert (ada["max_cores"], ada["weight"]) == (1, 3), ada
