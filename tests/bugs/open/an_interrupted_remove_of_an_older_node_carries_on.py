"""`machine remove`, interrupted and run again, carries on for a node of 0.2.0 that joined in the middle of an upgrade.

CONTROL=1 starts that node with this build.
"""

import os
import time

import seamgrid
from admin_lab import CONTROL, MODEL, TMP, Lab

old = os.environ["SECOND_RELEASE"] + "/.venv/bin/seamgrid"
lab = Lab(3, program=old)
lab.stop(0)
lab.start(0)
assert lab.serve()
with seamgrid.Cluster(lab.file) as cluster:
    for n in range(300):
        cluster.open_producer(f"s{n}", MODEL).close()
add = lab.spawn("machine", "add", "--id", 3, "--address", lab.address(3))
assert "start it with that file" in add.stdout.readline()
lab.start(3, program="seamgrid" if CONTROL else old)
assert add.wait() == 0
mark = len((TMP / "node0.log").read_text())
first = lab.spawn("machine", "remove", 3)
while "the streams to move" not in first.stdout.readline():
    assert first.poll() is None
while "node 3 is draining" not in (TMP / "node0.log").read_text()[mark:]:
    time.sleep(0.005)
first.kill()
time.sleep(10)
status, output = lab.run("machine", "remove", 3)
assert status == 0, output
