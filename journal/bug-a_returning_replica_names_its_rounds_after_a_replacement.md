# A late replica drops lost rounds if its peers can't all witness: not fixed

**Found by:** a model that wrote none of the code, testing returning nodes.

**How it showed, and why:** It sets its rounds aside only if a quorum of the present placement is known to have gone back. A peer
that was replaced, or is down, doesn't count. A replica that was only paused dropped them in 2 of 3 runs, probably for the same
reason. `recover` names the stream later, except after a replacement.

**Fix:** None landed. The attempt remembered the placement at which a log was last checked. Once a replica had missed a resumption
and knew that one holder went back, it counted silent holders too. That passed all three scripts once, and the cluster's
simulator. But seed 70 of `Simulation.KeepsEveryPromise` then reported a loss that never was, and there was no time to trace it.
It would be the place to start.

**Test:** This script, `a_returning_replica_names_its_rounds_while_two_peers_are_down.py` and
`a_paused_replica_names_rounds_that_were_read_past.py`, in `tests/bugs/open`.

**Cost:** None.
