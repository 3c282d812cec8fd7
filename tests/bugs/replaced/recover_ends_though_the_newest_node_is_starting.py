"""One `recover --yes`, given just as the node with the newest disk starts, brings the cluster back. CONTROL=1 lets that node settle first."""

from operator_lab import *

lab = Lab(3)
lab.write("s", 1, 10)
assert lab.serve()
lab.stop(0, 1, 2)
lab.copy(0)
lab.start(0, 1)
assert lab.serve(120)
lab.write("s", 1, 20)
lab.stop(0, 1)
lab.put_back(0)
lab.start(0, 2)
assert wait(
    lambda: any("first start node 1" in (node["problem"] or "") for node in lab.status()["nodes"]), 120
)
time.sleep(5)
lab.start(1)
if CONTROL:
    assert wait(lambda: lab.states().get(1) == "serving", 120)
code, output = lab.run("recover", "--yes", "--timeout_s", 20)
assert code == 0 and lab.serve(15), f"{code} {lab.states()} {output!r}"
assert lab.end_of("s", 1) == 20
