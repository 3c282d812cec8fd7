"""One `recover --yes` is enough, though the catalog on the last disk is from before a move that its journal has."""

from operator_lab import *

lab = Lab(4)
lab.write("night", 1, 10)
saved = TMP / "node1/control/catalog"
assert wait(lambda: saved.exists() and b"night" in saved.read_bytes(), 120)
before = saved.read_bytes()
assert lab.run("machine", "drain", 3)[0] == 0
lab.kill(0)  # So that node 1 must save the rounds.
lab.write("night", 1, 20)
lab.kill(1, 2, 3)
lab.wipe(0, 2, 3)
saved.write_bytes(before)  # A node saves it up to two seconds late.
lab.start(0, 1, 2, 3)
code, output = lab.run("recover", "--yes")
assert code == 0, output
assert wait(lambda: "recover" not in lab.run("status")[1], 60), lab.run("status")[1]
assert lab.end_of("night", 1) == 20
