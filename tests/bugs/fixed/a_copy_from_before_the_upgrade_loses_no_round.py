"""A backup that was made under c689fd7a, and that `cp` put back, loses no acknowledged round either. Waiting is fine."""

from operator_lab import *

lab = Lab(3, release=NEW if CONTROL else OLD)
lab.write("s", 1, 10)
assert lab.serve()
lab.stop(2)
lab.stop(0, 1)
lab.copy(0)
lab.release = NEW
lab.start(0, 1)
assert lab.serve()
time.sleep(5)
lab.write("s", 1, 20)  # Nodes 0 and 1 have these.
time.sleep(10)
lab.kill(0, 1)
lab.put_back(0)
lab.start(0, 2)
lab.serve(20)
end = lab.end_of("s", 1)
assert end in (None, 20), (
    f"20 shots were acknowledged, and with a copy of over 15 s ago the stream goes on from {end}"
)
