"""`machine replace` moves no stream to an address at which only a removed node of 0.2.0 answers.

CONTROL=1 runs the removed node with this build.
"""

import os

from admin_lab import CONTROL, Lab

old = os.environ["SECOND_RELEASE"] + "/.venv/bin/seamgrid"
lab = Lab(4, program=old)
for n in range(4 if CONTROL else 3):
    lab.stop(n)
    lab.start(n)
    assert lab.serve()
lab.write("s", 1, 10)
assert lab.run("machine", "remove", 3)[0] == 0
status, output = lab.run("machine", "replace", 2, "--id", 4, "--address", lab.address(3), "--timeout_s", 20)
print(status, output, lab.problems(), lab.streams()["s"], sep="\n")
assert (
    4 not in lab.streams()["s"]["replicas"] + lab.streams()["s"]["moving_to"]
    and lab.states().get(4) != "serving"
), "node 4 never started"
