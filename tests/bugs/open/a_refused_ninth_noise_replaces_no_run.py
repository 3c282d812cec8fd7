"""An `open_program` whose new noise passes a limit leaves the open run its stream, though that keeps eight kinds. CONTROL=1 keeps seven."""

import contextlib

import numpy as np
import seamgrid
import stim
from operator_lab import *

KEPT = 7 if CONTROL else 8
lab = Lab(1, 'credentials = "credentials"')
assert lab.run("user", "add", "ada", "--out", "ada")[0] == 0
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
noise = lambda kind: program.with_noise({"idle": idle(0.02 + 0.01 * kind)})
cluster = seamgrid.Cluster(TMP / "ada/cluster.toml")
run = cluster.open_program("s", program)


def run_shot():
    run.append("start", np.zeros(2, bool))
    run.append("idle", np.zeros(2, bool))
    run.append("end", np.zeros(3, bool))
    run.flush(60)


for kind in range(KEPT):
    run.set_noise(noise(kind))
    run_shot()
run.set_noise(program)
run_shot()
with contextlib.suppress(TimeoutError):
    while run.read(3):
        pass
run.confirm(b"")
run.flush(60)
assert lab.run("user", "limit", "ada", "--streams", 1)[0] == 0
try:
    cluster.open_program("s", noise(8))
    sys.exit(0)  # It was taken.
except seamgrid.Error as error:
    say(error)
try:
    run_shot()
except seamgrid.Error as error:
    raise AssertionError(f"the refused run replaced the open one: {error}") from None
