"""`recover` takes in a machine that returns after a restore, though its history had more recoveries."""

from operator_lab import *

lab = Lab(3)
lab.stop(0, 1, 2)
lab.copy(0)
lab.start(0, 1, 2)
assert lab.serve(120)


def recover(machines):
    assert wait(lambda: f"It keeps {machines} machines" in lab.run("recover")[1], 120), lab.run("recover")
    code, output = lab.run("recover", "--yes", seconds=600)
    assert code == 0, output


def start(*nodes):
    for node in nodes:
        (TMP / f"node{node}.log").unlink()
    lab.start(*nodes)
    assert wait(lambda: all("serves at" in (TMP / f"node{node}.log").read_text() for node in nodes), 120)


for _ in range(2):
    lab.stop(0, 1, 2)
    lab.wipe(1, 2)
    start(0, 1, 2)
    recover(3)
assert lab.join(3, "add", timeout_s=240)[0] == 0
lab.write("later", 2, 10)
lab.stop(0, 1, 2, 3)
lab.wipe(1, 2)
lab.put_back(0)
start(0, 1, 2)
recover(3)
start(3)
assert wait(lambda: "came after the disks were copied: 3" in lab.run("recover")[1], 120)
assert "to be rebuilt" in lab.run("recover")[1], "it would add node 3, which follows no such catalog"
recover(4)
assert lab.read("later", 10, 120) == [(2, shot) for shot in range(10)]
