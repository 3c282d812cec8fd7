"""A node that missed a stream's deletion, and then a recovery, reports no loss."""

from operator_lab import *

lab = Lab(3)
lab.write("old", 1, 20)
assert lab.serve()
lab.stop(2)
assert lab.run("stream", "delete", "old")[0] == 0
if not CONTROL:
    lab.stop(1)
    lab.wipe(1)
    lab.start(1)
    assert lab.run("recover", "--yes")[0] == 0
lab.start(2)
assert lab.serve()
said = lab.run("recover")[1]
assert "old of" not in said, said
