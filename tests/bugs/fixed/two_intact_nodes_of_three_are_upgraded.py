"""Journals that c689fd7a left some time ago pass for no copies, so two nodes of three resume without an operator."""

from operator_lab import *

lab = Lab(3, release=OLD)
lab.write("s", 1, 10)
assert lab.serve()
lab.stop(0)
lab.kill(1, 2)
time.sleep(5)
lab.release = NEW
lab.start(0, 1)
assert lab.serve(120), lab.status()["nodes"]
assert lab.end_of("s", 1) == 10
