"""An intact node's stream outlasts its return to a fork, though the fork has changed leaders over 32 times."""

from operator_lab import *

lab = Lab(3)
lab.stop(0, 1, 2)
lab.copy(0, 1)
lab.start(0, 1, 2)
assert lab.serve()
lab.write("s", 1, 100)
time.sleep(2)
assert lab.serve()
lab.stop(0, 1, 2)
lab.roll_back(0, 1)
lab.reboot(0, 1)
lab.start(0, 1)  # Nobody knows that these are old.
for turn in range(40):
    assert lab.serve(30), "the two did not serve"
    assert lab.run("user", "limit", "ada", "--streams", 100 + turn)[0] == 0
    if not CONTROL or turn < 3:
        lab.stop(0, 1)
        lab.start(0, 1)
assert lab.serve()
lab.start(2)
time.sleep(15)
node = lab.status()["nodes"][2]
code, output = lab.run("recover", "--yes", seconds=90)
say(node["state"], node["problem"], output)
aside = len(list(TMP.glob("node2/journal/aside-*")))
assert "s" in lab.streams(), (
    f"a stream of 100 acknowledged shots is gone: its intact node returned as `{node['state']}`, {aside} copies of its journal were set aside, and `recover` said: {output.splitlines()[-1]}"
)
assert lab.read("s", 100) == [(1, shot) for shot in range(100)]
