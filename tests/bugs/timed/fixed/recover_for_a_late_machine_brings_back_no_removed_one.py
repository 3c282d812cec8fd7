"""A healthy cluster's stream goes on after `recover` has met a late machine, though a member was removed since the restore. CONTROL=1 leaves out the late machine's recoveries."""

from operator_lab import *

lab = Lab(3)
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


for _ in range(0 if CONTROL else 2):
    lab.stop(0, 1, 2)
    lab.wipe(1, 2)
    start(0, 1, 2)
    assert recover()[0] == 0
for node in (3, 4, 5, 6):
    assert lab.join(node, "add", timeout_s=240)[0] == 0
lab.write("night", 98, 20)  # Tags that differ by 97 share a model.
lab.stop(*range(7))
lab.wipe(1, 2, 3, 4, 5)
lab.put_back(0)
start(0, 1, 2, 3, 4, 5)  # Node 6 is away, with its disk.
assert recover()[0] == 0 and lab.serve(120)

for node in (3, 4, 5):
    assert lab.run("machine", "add", "--id", node, "--address", lab.address(node))[0] == 0
assert lab.run("machine", "remove", 2)[0] == 0
lab.stop(2)
lab.wipe(2)
lab.write("night", 1, 30)
lab.write_file([0, 1, 3, 4, 5, 6])
start(6)
assert lab.serve(120)
said = [recover("--timeout_s", 20) for _ in range(2)]
members, serves = lab.states(), lab.serve(10)
if os.environ.get("REMEDY"):
    say("before the remedy", members, serves)
    lab.stop(*(up := list(lab.running)))
    start(*up)
    say(
        "remedy",
        recover("--timeout_s", 30, "--gone", 2)[0],
        lab.serve(20),
        lab.states(),
        lab.read("night", 30),
    )
assert 2 not in members and serves, (members, said)
assert lab.end_of("night", 1) == 30
