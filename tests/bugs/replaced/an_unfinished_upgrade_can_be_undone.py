"""$FIRST_RELEASE runs disks that the new program has used, or refuses them. Neither that nor a mixed cluster loses a round."""

import json
import sys
import time

from first_release import OLD, cluster, old, python, start, stop, stop_old
from harness import PROGRAM, wait_until


def serving(status: str) -> list[int]:
    return [
        node["id"] for node in json.loads(status or '{"nodes": []}')["nodes"] if node["state"] == "serving"
    ]


python(
    OLD / "python",
    """
    import seamgrid, stim
    producer = seamgrid.Cluster("cluster.toml").open_producer("s", stim.DetectorErrorModel("error(0.1) D0 L0"))
    producer.append([1])
    producer.close()
    """,
)
stop_old()
nodes = [start(program, node) for node, program in enumerate((PROGRAM, PROGRAM, OLD / "seamgrid"))]
wait_until(lambda: serving(cluster.run("status", "--json", check=False).stdout)[:2] == [0, 1])
time.sleep(2)
stop(*nodes)

nodes = [start(OLD / "seamgrid", node) for node in range(3)]
wait_until(
    lambda: (
        nodes[0].poll() is not None
        or serving(old("status", "--json", "--cluster", cluster.file, check=False).stdout) == [0, 1, 2]
    ),
    30,
)
stop(*nodes)

cluster.up()
assert not list(cluster.directory.glob("node*/journal/aside-*"))
python(
    sys.executable,
    """
    import seamgrid
    assert [list(part.observables) for part in seamgrid.Cluster("cluster.toml").open_consumer("s")] == [[1]]
    """,
)
