"""With `resume = "all"`, a rollback across a reboot loses nothing, and `recover` ends the wait for a dead machine. CONTROL=1 leaves the disk current."""

from rollback_lab import *

lab = Lab(3, 'resume = "all"')
roll_back_beside_a_laggard(lab, reboots=True)
assert waits_for_node_1(lab), lab.status()["nodes"]
lab.start(1)
assert lab.serve(120), lab.status()["nodes"]
assert (lab.end_of("early", 1), lab.end_of("late", 2)) == (20, 10)

lab.kill(0, 1, 2)
lab.start(0, 2)
assert waits_for_node_1(lab), lab.status()["nodes"]
code, output = lab.run("recover", "--yes")
assert code == 0 and lab.serve(120), output
assert (lab.end_of("early", 1), lab.end_of("late", 2)) == (20, 10)
