"""Acknowledged rounds on a node that was away from `recover` are kept, or `recover` names their stream.

The stream had moved to that node after the backup, and moves again before the node is back.
CONTROL=1 leaves out the second move. MORE is the number of shots that are written after the recovery.
"""

import os
import time

from admin_lab import CONTROL, TMP, Lab, wait

MORE = int(os.environ.get("MORE", 20))
lab = Lab(5, "replicas = 3")
replicas = lambda: lab.streams()["precious"]["replicas"]


def write(tag, first, end):
    for shot in range(first, end, 5):
        lab.write("precious", tag, shot + 5)


def must(*words):
    status, output = lab.run(*words, "--timeout_s", 60)
    print(*words, "->", output.strip(), flush=True)
    assert status == 0, output
    return output


write(1, 0, 10)
first = replicas()
time.sleep(2)
lab.stop(*range(5))
for n in range(5):
    lab.copy(f"node{n}", f"backup{n}")
lab.start(*range(5))
assert lab.serve()
must("machine", "drain", first[0])
(away,) = set(replicas()) - set(first)
write(2, 10, 20)
time.sleep(3)
lab.stop(*range(5))
present = [n for n in range(5) if n != away]
lab.wipe(*present)
for n in first[:2]:
    lab.copy(f"backup{n}", f"node{n}")
lab.start(*present)
assert wait(lambda: all(lab.states().get(n, "unreachable") != "unreachable" for n in present), 60)
said = must("recover", "--yes")
if not CONTROL:
    must("machine", "drain", first[1])
print("replicas were", first, "and are", replicas(), "; node", away, "is away")
write(3, 10, 10 + MORE)
lab.start(away)
lab.serve(20)
time.sleep(8)
print(lab.problems())
said += must("recover", "--yes")
found = lab.read("precious", 40, 5)
aside = [path.name for path in TMP.glob("node*/journal/aside-*")]
print("tags", [tag for tag, _ in found], "set aside", aside)
kept = all((2, shot) in found for shot in range(10, 20))
assert kept or "precious" in said, (
    f"10 acknowledged shots are gone, no `recover` named the stream; set aside: {aside}"
)
assert kept or aside or MORE == 0, "the other history wasn't set aside"
