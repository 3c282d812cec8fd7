"""A grown cluster's first node is wiped while the others are off. A client with its first file loses no acknowledged round."""

from operator_lab import *

lab = Lab(1, 'credentials = "credentials"')
first = lab.file.read_text()
for n in (1, 2):
    assert lab.join(n, "add")[0] == 0
present = lab.file.read_text()
lab.stop(0, *(() if CONTROL else (1, 2)))
lab.wipe(0)
lab.file.write_text(first)
lab.start(0)
if lab.end_of("night", 1) is None:
    raise SystemExit
lab.write("night", 1, 20)
lab.stop(*lab.running)
lab.file.write_text(present)
lab.start(0, 1, 2)
assert wait(lambda: lab.states() == dict.fromkeys(range(3), "serving"), 120)
assert "night" in lab.streams(), "20 acknowledged shots were set aside with a second cluster"
