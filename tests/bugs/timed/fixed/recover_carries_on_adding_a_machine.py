"""`recover` that timed out on an added machine, and says "run the same command again to carry on", does carry on. CONTROL=1 leaves the machine up."""

from operator_lab import *

lab = Lab(3)
lab.write("night", 1, 10)
lab.stop(0, 1, 2)
lab.copy(0, 1, 2)
lab.start(0, 1, 2)
assert lab.serve()
for n in (3, 4):
    assert lab.join(n, "add")[0] == 0
lab.stop(*range(5))
lab.wipe(3, 4)
lab.put_back(0, 1, 2)
starts = lambda n: (TMP / f"node{n}.log").read_text().count(" serves at ")
before = {n: starts(n) for n in range(5)}
lab.start(*before)
assert wait(lambda: all(starts(n) > count for n, count in before.items()), 120)
first = lab.spawn("recover", "--yes", "--timeout_s", 15)
for line in first.stdout:
    say(line.strip())
    if "to be added again" in line and not CONTROL:
        lab.kill(3)  # It reboots.
if not CONTROL:
    lab.start(3)
assert lab.serve()
code, output = lab.run("recover", "--yes")
assert code == 0, output
replicas = lambda: lab.streams()["night"]["replicas"]
assert wait(lambda: len(replicas()) == 5, 30), (
    f"recover succeeded, but the stream is on {replicas()}, and the nodes are {lab.states()}: {output}"
)
