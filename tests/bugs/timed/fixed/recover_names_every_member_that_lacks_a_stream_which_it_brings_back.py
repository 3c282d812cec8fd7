"""A stream that `recover` brings back while a newer member is away ends on all members, if the operator does as told. CONTROL=1 has none away."""

import re

from operator_lab import *

lab = Lab(3)
lab.write("night", 1, 10)
lab.stop(0, 1, 2)
lab.copy(0, 1, 2)
lab.start(0, 1, 2)
assert lab.serve(120)
assert lab.run("stream", "delete", "night")[0] == 0
assert lab.join(3, "add", timeout_s=240)[0] == 0 and lab.join(4, "add", timeout_s=240)[0] == 0
lab.stop(0, 1, 2, 3, 4)
lab.put_back(0, 1, 2)
lab.start(0, 1, 2, 3, *[4] * CONTROL)
assert wait(lambda: "to be rebuilt" in lab.run("recover")[1], 120)
said = lab.run("recover", "--yes")[1]
if not CONTROL:
    lab.start(4)
assert lab.serve(120)
said += lab.run("recover", "--yes")[1]
for line in said.splitlines():
    for node in re.findall(r"\d+", line) if "machine add" in line else []:
        assert lab.join(int(node), "add", timeout_s=240)[0] == 0
replicas = lambda: sorted(lab.streams()["night"]["replicas"])
assert wait(lambda: replicas() == [0, 1, 2, 3, 4], 20), f"it is on {replicas()}; recover said: {said}"
