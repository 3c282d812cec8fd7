"""A disk that is rolled back without a reboot votes nowhere until the absent node is back, and loses nothing. CONTROL=1 leaves it current."""

from rollback_lab import *

lab = Lab(3)
roll_back_beside_a_laggard(lab, reboots=False)
assert CONTROL or waits_for_node_1(lab), lab.status()["nodes"]
lab.start(1)
assert lab.serve(120), lab.status()["nodes"]
assert (lab.end_of("early", 1), lab.end_of("late", 2)) == (20, 10)

lab.kill(0, 1, 2)
lab.start(0, 2)
assert lab.serve(120), "a disk that has been confirmed still waits for all"
