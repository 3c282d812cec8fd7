"""A returning node's stream is kept, or named by `recover`, though the other history has opened a stream too.

CONTROL=1 changes the other history without opening a stream.
"""

import time

from admin_lab import CONTROL, TMP, Lab, wait

lab = Lab(3)
answer = lambda *nodes: wait(
    lambda: all(lab.states().get(n, "unreachable") != "unreachable" for n in nodes), 60
)


def recover():
    status, output = lab.run("recover", "--yes", "--timeout_s", 60)
    print("recover ->", status, output.strip(), flush=True)
    return output


time.sleep(2)
lab.stop(0, 1, 2)
for n in (0, 1):
    lab.copy(f"node{n}", f"backup{n}")
lab.start(0, 1, 2)
assert lab.serve()
lab.write("precious", 1, 10)
print(lab.streams())
time.sleep(3)
lab.stop(0, 1, 2)
for n in (0, 1):
    lab.copy(f"backup{n}", f"node{n}")
lab.start(0, 1)  # Nobody knows that these are old.
assert lab.serve()
if not CONTROL:
    lab.write("other", 2, 10)
    print(lab.streams())
for limit in range(5):
    lab.run("user", "limit", "ada", "--streams", 100 + limit)
time.sleep(3)
lab.stop(0, 1)
lab.wipe(1)
lab.start(0, 1)
assert answer(0, 1)
said = recover()
lab.start(2)
lab.serve(20)
time.sleep(8)
print(lab.problems())
said += recover()
aside = [path.name for path in TMP.glob("node*/journal/aside-*")]
if "precious" in lab.streams():
    assert lab.read("precious", 10) == [(1, shot) for shot in range(10)]
else:
    assert "precious" in said, f"the stream is gone, and no `recover` named it; set aside: {aside}"
