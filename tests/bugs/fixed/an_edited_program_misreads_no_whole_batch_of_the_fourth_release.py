"""An edited program misreads no shot that c689fd7a stored in one batch. CONTROL=1 edits nothing."""

import os
import subprocess
import sys

import stim

import seamgrid

ROUND = stim.Circuit(
    "X_ERROR(0.02) 0 1 2\nMZZ(0.02) 0 1 1 2\nDETECTOR rec[-2] rec[-4]\nDETECTOR rec[-1] rec[-3]"
)
READOUT = "M(0.02) 0 1 2\nDETECTOR rec[-3] rec[-2] rec[-5]\nDETECTOR rec[-2] rec[-1] rec[-4]\n"


def program(qubit):
    """It reads the logical bit from that qubit."""
    end = stim.Circuit(f"{READOUT}OBSERVABLE_INCLUDE(0) rec[{qubit - 3}]")
    blocks = {"start": stim.Circuit("MPAD 0 0") + ROUND, "idle": ROUND * 4, "end": end}
    return seamgrid.Program(blocks, after={"start": ["idle", "end"], "idle": ["idle", "end"]})


if sys.argv[1:]:
    with seamgrid.Cluster(sys.argv[1]).open_program("run", program(0)) as run:
        run.append("start", [0] * 4)
        run.append("end", [1, 0, 0])  # One readout error.
else:
    from nodes import Nodes

    nodes = Nodes(1)
    pythons = nodes.before_and_after_an_upgrade()
    subprocess.run([next(pythons), __file__, nodes.file], check=True)
    next(pythons)
    is_same = os.environ.get("CONTROL") == "1"
    try:
        run = nodes.client().open_program("run", program(0 if is_same else 2), is_same_program=is_same)
    except seamgrid.Error as error:
        sys.exit(0 if "other blocks" in str(error) and not is_same else str(error))
    run.close()
    values = [bool(update.observables[0]) for update in run if update.completes_shot]
    assert values == [False], f"one readout error at distance 3 gave the observable {values}"
