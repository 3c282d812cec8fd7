# Four of nine failed as a drain began, and its move stayed stuck

**Found by:** seven of 10,000 seeds of `Operations.KeepEveryPromise`.

**How it showed, and why:** The voters fell to eight as soon as the machine was marked, while the streams were still on all nine. Four failures then stopped the catalog, which alone could undo the move.

**Fix:** The number of voters doesn't fall while a drained machine holds a stream.

**What failed:** Asking the node's copy of the catalog who is drained. It can be behind what the supervisor has just read.

**Test:** `Operations.KeepADrainedMachinesVoteUntilItsStreamsHaveMoved`. The simulator still requires an exact number of voters, and now counts such a machine in it.

**Cost:** Meanwhile, each look of a supervisor passes over the streams.

**Later:** That rule missed [a drain just after another was undone](bug-a_second_drain_at_once_costs_no_vote.md), and a count has replaced it.
