"""`recover` rebuilds from a last disk whose `control/catalog` was deleted, since etcd's files and the journal are whole. CONTROL=1 keeps it."""

from operator_lab import *

lab = Lab(3)
lab.write("night", 1, 10)
assert lab.serve(120)
lab.stop(0, 1, 2)
lab.wipe(1, 2)
if not CONTROL:
    (TMP / "node0/control/catalog").unlink()
lab.start(0, 1, 2)
code, output = lab.run("recover", "--yes")
assert code == 0, output
assert lab.read("night", 10, 120) == [(1, shot) for shot in range(10)]
