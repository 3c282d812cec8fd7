"""`seamgrid stream delete` of a program frees all that it took of its user's limits, as `delete_stream` does."""

import seamgrid
import stim
from release_lab import *

cycle = lambda p: stim.Circuit(
    f"REPEAT 3 {{\nX_ERROR({p}) 0 1 2\nMZZ(0.02) 0 1\nDETECTOR rec[-1] rec[-3]\nMZZ(0.02) 1 2\nDETECTOR rec[-1] rec[-3]\n}}"
)
read = "M(0.02) 0 1 2\nDETECTOR rec[-3] rec[-2] rec[-5]\nDETECTOR rec[-2] rec[-1] rec[-4]\nOBSERVABLE_INCLUDE(0) rec[-1]"
program = seamgrid.Program(
    {"prepare": stim.Circuit("R 0 1 2\nMPAD 0 0"), "idle": cycle(0.02), "read": stim.Circuit(read)},
    after={"prepare": ["idle"], "idle": ["idle", "read"]},
)
lab = Lab(1)
lab.start(0)
assert lab.serve()
device = seamgrid.Cluster(lab.file).open_program("p", program)
if not CONTROL:
    device.set_noise("idle", cycle(0.005))
del device
lab.ask("stream", "delete", "p")
assert not lab.status()["streams"], lab.ask("stream", "list").stdout
