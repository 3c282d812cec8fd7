"""`recover` takes in a later machine that returns with its disk, though its history had two recoveries since the backup. CONTROL=1 has none."""

from operator_lab import *

lab = Lab(3)
lab.write("night", 1, 10)
lab.stop(0, 1, 2)
lab.copy(0, 1, 2)
lab.start(0, 1, 2)
assert lab.serve()


def recover(seconds=60):
    assert wait(lambda: all(lab.states().get(n) != "unreachable" for n in lab.running), 30)
    say(done := lab.run("recover", "--yes", "--timeout_s", seconds))
    return done


for _ in range(0 if CONTROL else 2):
    lab.stop(0, 1, 2)
    lab.wipe(1, 2)
    lab.start(0, 1, 2)
    assert recover()[0] == 0
for n in (3, 4, 5):
    assert lab.join(n, "add")[0] == 0
lab.write("later", 2, 10)
lab.stop(*range(6))
lab.wipe(0, 1, 2, 3, 4)
lab.put_back(0)
lab.start(0, 1, 2, 3, 4)
assert recover()[0] == 0
lab.start(5)  # It was away, and has the newest data.
for _ in range(4):
    last = recover(20)
assert lab.states().get(5) == "serving" and "later" in lab.streams(), (
    lab.states(),
    list(lab.streams()),
    last,
)
