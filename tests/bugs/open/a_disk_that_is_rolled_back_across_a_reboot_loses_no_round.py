"""A disk that is rolled back across a reboot, while another node is down, loses no acknowledged round. CONTROL=1 leaves it current."""

from rollback_lab import *

lab = Lab(3)
roll_back_beside_a_laggard(lab, reboots=True)
if waits_for_node_1(lab):
    lab.start(1)
assert lab.serve(120), lab.status()["nodes"]
ends = lab.end_of("early", 1), lab.end_of("late", 2)
assert ends == (20, 10), f"20 and 10 shots were acknowledged, but the streams go on from {ends}"
