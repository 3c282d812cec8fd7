# Four of nine failed as a drain began, and its move stayed stuck

**Found by:** seven of 10,000 seeds of `Operations.KeepEveryPromise`.

**How it showed, and why:** The voters fell to eight as soon as the machine was marked, while the streams were still on all nine. Four failures then stopped the catalog, which alone could undo the move.

**Fix:** The number of voters doesn't fall while a drained machine holds a stream.

**What failed:** Asking the node's copy of the catalog who is drained. It can be behind what the supervisor has just read.

**Test:** `Operations.KeepADrainedMachinesVoteUntilItsStreamsHaveMoved`. The simulator still requires an exact number of voters, and now counts such a machine in it.

**Cost:** Meanwhile, each look of a supervisor passes over the streams.

**Still open:** In seed 7988 a machine is drained and put back to work, and another drained, within 3 s. The first drain has lowered the number, so a voter leaves just as three of seven fail.
Holding back that removal too got the seed past its stuck move, but wasn't tested enough to keep. `tests/bugs/open/a_second_drain_at_once_costs_no_vote.py` shows it.
