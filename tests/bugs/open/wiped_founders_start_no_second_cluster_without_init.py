"""A cluster's three first nodes are wiped while its later ones are off. A client with its first file loses no acknowledged round.

CONTROL=1 runs `init`, which marks that file.
"""

from operator_lab import *

lab = Lab(3)
if CONTROL:
    assert lab.run("init")[0] == 0
first = lab.file.read_text()
for n in (3, 4):
    assert lab.join(n, "add", timeout_s=240)[0] == 0
lab.write("night", 1, 10)
lab.stop(*lab.running)
lab.wipe(0, 1, 2)
lab.file.write_text(first)
lab.start(0, 1, 2)
assert lab.end_of("night", 1) in (None, 10), "a second, empty cluster takes the stream's rounds from 0"
