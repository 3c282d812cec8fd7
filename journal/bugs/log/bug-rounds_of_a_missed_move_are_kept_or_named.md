# A left-out copy was dropped for another history that was as long

**Found by:** a model that wrote none of the code, testing the fixes to `recover`.

**How it showed, and why:** A node was away from `recover`, and its stream moved again and grew past the node's copy.
`LeftOut::on_response` compared only the number of committed entries, so the node dropped ten acknowledged shots, set nothing
aside, and no `recover` named the stream. A node that was still a replica did the same when it copied from voters that had
discarded those rounds.

**Fix:** A left-out copy asks the replicas for their mark at its own position. If they have discarded that part, no mark can be
compared. So each replica saves the last recovery after which its log was seen to be the voters', and takes discarded rounds for
its own only if it has missed none, and the voters' disks aren't known to have gone back. Otherwise it sets its journal aside, and [reports the stream](bug-an_absent_nodes_stream_is_kept_or_named.md).

The first idea was to doubt each copy whose placement is older than the last recovery. That would raise an alarm in every later drain of
a stream that is being read.

**Test:** `Simulation.KeepsOrNamesTheRoundsOfANodeThatMissedARecovery` and `Simulation.NamesNoStreamThatLostNothingInARecovery`.
`Simulation.KeepsEveryPromise` also requires that no node reports a loss.

**Cost:** A field is appended to a stream's state and summary, and to the recovery request and response. Each stream's state is saved once more after a recovery.
A stream is named though it lost nothing if a replica missed a recovery, and the stream was read past that replica's end before its return.
