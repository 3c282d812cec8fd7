"""An `open_program` that is refused, since its new noise passes a limit, leaves the open run its stream. CONTROL=1 doesn't try it."""

import numpy as np
import seamgrid
import stim
from release_lab import *

lab = Lab(1, limits="user_streams = 1")
lab.start(0)
assert lab.serve()
cycle = lambda p: f"X_ERROR({p}) 0 2 4\nCX 0 1 2 3\nCX 2 1 4 3\nMR({p}) 1 3\n"
idle = lambda p: stim.Circuit(cycle(p) + "DETECTOR rec[-1] rec[-3]\nDETECTOR rec[-2] rec[-4]")
blocks = {
    "start": stim.Circuit("R 0 1 2 3 4\n" + cycle(0.01) + "DETECTOR rec[-1]\nDETECTOR rec[-2]"),
    "idle": idle(0.01),
    "end": stim.Circuit(
        "M(0.01) 0 2 4\nDETECTOR rec[-1] rec[-2] rec[-4]\nDETECTOR rec[-2] rec[-3] rec[-5]\n"
        "OBSERVABLE_INCLUDE(0) rec[-1]"
    ),
}
program = seamgrid.Program(blocks, after={"start": ["idle"], "idle": ["idle", "end"]})
cluster = seamgrid.Cluster(lab.file)
run = cluster.open_program("s", program)
run.append("start", np.zeros(2, bool))
try:
    if not CONTROL:
        cluster.open_program("s", program.with_noise({"idle": idle(0.02)}))
        sys.exit(0)  # It was taken.
except seamgrid.Error as error:
    say(error)
try:
    run.append("idle", np.zeros(2, bool))
    run.append("end", np.zeros(3, bool))
    run.flush(60)
except seamgrid.Error as error:
    raise AssertionError(f"the refused run replaced the open one: {error}") from None
