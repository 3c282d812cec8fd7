"""A machine whose abandoned history has a later recovery starts only once `machine add` has registered it.

The cluster goes on serving, `recover` refuses the machine, and the steps that it gives keep the shots and the job in service.
RESTARTS names the nodes that restart meanwhile, and WIPED those that also lose their disks. ADDS=0 leaves the machine unregistered.
With WHOLE=1 all three disks go back, so the history in service has had no recovery.
"""

import re

from operator_lab import *

RESTARTS = [int(node) for node in os.environ.get("RESTARTS", "2")]
WIPED = [int(node) for node in os.environ.get("WIPED", "")]
lab = Lab(3)
lab.write("night", 1, 10)
lab.stop(0, 1, 2)
lab.copy(0, 1, 2)
lab.start(0, 1, 2)
assert lab.serve(120)


def start(*nodes):
    for node in nodes:
        (TMP / f"node{node}.log").unlink()
    lab.start(*nodes)
    assert wait(lambda: all("serves at" in (TMP / f"node{node}.log").read_text() for node in nodes), 120)


def recover():
    code, output = lab.run("recover", "--yes", seconds=600)
    assert code == 0, output


for _ in range(2):
    lab.stop(0, 1, 2)
    lab.wipe(1, 2)
    start(0, 1, 2)
    recover()
assert lab.join(3, "add", timeout_s=240)[0] == 0
for end in range(11, 21):  # So many producers make this the copy that a rebuild would choose.
    lab.write("night", 98, end)  # Tags that differ by 97 share a model.
assert lab.serve(120)
lab.stop(0, 1, 2, 3)
lab.wipe(1, 2)
if os.environ.get("WHOLE") == "1":
    lab.write_file(range(3))
    lab.roll_back(0, 1, 2)
    lab.reboot(0, 1, 2)
    start(0, 1, 2)
    lab.write_file(range(4))
else:
    lab.put_back(0)
    start(0, 1, 2)
    recover()
lab.write("night", 195, 15)
job = lab.submit("[[streams]]\ndistance = 3\np_bulk = 0.01\nrounds_per_shot = 3\nmax_shots = 10")
assert lab.run("job", "wait", job)[0] == 0 and lab.serve(120)

add = ("machine", "add", "--id", 3, "--address", lab.address(3))
if os.environ.get("ADDS") != "0":
    adding = lab.spawn(*add)
    assert wait(lambda: 3 in lab.states(), 120)
    adding.kill()  # So that it stays registered.
start(3)
lab.kill(*RESTARTS)
lab.wipe(*WIPED)
start(*RESTARTS)  # A node asks every machine in its file before it has a quorum.
time.sleep(5)  # For the nodes to hear of each other.
if len(RESTARTS) == 1:
    assert wait(lambda: [*lab.states().values()][:3] == ["serving"] * 3, 120), lab.status()["nodes"]
code, output = lab.run("recover", "--yes")
assert code != 0 and re.search("node 3 holds a history|and 3 hold two histories", output), output

lab.stop(3)
lab.wipe(3)
start(3)
recover()
assert lab.read("night", 15, 120) == [(1 if shot < 10 else 195, shot) for shot in range(15)]
assert lab.job(job)["state"] == "done"
assert lab.run(*add)[0] == 0 and lab.serve(120) and lab.states()[3] == "serving"
