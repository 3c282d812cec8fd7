"""Moving a stopped node's intact files to a new disk lets no other node's old copy lose rounds. Waiting is fine. CONTROL=1 moves nothing."""

from operator_lab import *

lab = Lab(3)
lab.write("s", 1, 10)
assert lab.serve()
lab.stop(2)
lab.stop(0)
lab.copy(0)
lab.start(0)
lab.write("s", 1, 20)  # Nodes 0 and 1 have these.
time.sleep(5)
lab.kill(0, 1)
lab.put_back(0)
if not CONTROL:
    lab.copy(2)
    lab.put_back(2)
lab.start(0, 2)
lab.serve(20)
say(lab.states())
end = lab.end_of("s", 1)
assert end in (None, 20), f"20 shots were acknowledged, and the stream goes on from {end}"
