"""`recover` takes in a late machine that has a move which the restored catalog lacks. CONTROL=1 drains no machine, so nothing moves."""

from operator_lab import *

lab = Lab(3, "replicas = 3")
lab.write("night", 1, 10)
lab.stop(0, 1, 2)
lab.copy(0)
lab.start(0, 1, 2)
assert lab.serve(120)


def start(*nodes):
    for node in nodes:
        (TMP / f"node{node}.log").unlink()
    lab.start(*nodes)
    assert wait(lambda: all("serves at" in (TMP / f"node{node}.log").read_text() for node in nodes), 120)


def recover(*flags):
    say(done := lab.run("recover", "--yes", *flags))
    return done


for node in (3, 4, 5):
    assert lab.join(node, "add", timeout_s=240)[0] == 0
for node in () if CONTROL else (0, 1, 2):
    assert lab.run("machine", "drain", node)[0] == 0
lab.stop(*range(6))
lab.wipe(1, 2, 3, 4)
lab.put_back(0)
start(0, 1, 2, 3, 4)  # Node 5 is away, with its disk.
assert recover()[0] == 0 and lab.serve(120)

start(5)
said = [recover("--timeout_s", 20) for _ in range(3)]
assert lab.states().get(5) == "serving", (lab.states(), said)
