"""A job's striped stream stays on time while its joiner's machine stalls for 150 ms. CONTROL=1 has no stall."""

from simulator import run_disabled

run_disabled("KnownIssue.DISABLED_AStallOfItsJoinersMachineMakesNoStripedStreamLate")
