"""After `set_noise`, an edge has the observables that are then likelier. CONTROL=1 compiles with that noise."""

import os

import stim

import seamgrid

ROUND = "X_ERROR({}) 0\nX_ERROR({}) 1\nMZZ(0.001) 0 1\nDETECTOR rec[-1] rec[-2]"
first, later = stim.Circuit(ROUND.format(0.02, 0.001)), stim.Circuit(ROUND.format(0.001, 0.02))
end = first + stim.Circuit("M 1\nOBSERVABLE_INCLUDE(0) rec[-1]")
idle = later if os.environ.get("CONTROL") == "1" else first
blocks = {"start": stim.Circuit("MPAD 0") + first, "idle": idle * 4, "end": end}
run = seamgrid.Program(blocks, after={"start": ["idle"], "idle": ["idle", "end"]}).open()
run.set_noise("idle", later * 4)
run.append("start", [0, 0])
run.append("idle", [0, 1, 1, 1])  # Qubit 1 flips, which is now 20 times as likely as qubit 0.
run.append("end", [1, 1])
assert run.outcome(0) is False, "the likeliest error is a logical error"
