# A client that lies about its own stream makes every replica `catching_up`: fixed for releases

**Found by:** a model that wrote none of the code, fuzzing clients' frames.

**How it shows:** After a `Release` past the end of the caller's own stream, its replicas say that it waits for `seamgrid recover`, and aren't
`safe_to_stop`, until it is deleted. Other streams go on. No shipped client sends that.

**Cause:** The client is the proposer, so replicas take its word for what a quorum has, and can't tell a lie from what a restore leaves.

**What was tried:** Ignoring a release past the replica's own cursor. That passed the script, but a `SaveCursor` past the end did the same after a restart,
and by reading so can a `Commit` of entries that only one replica has. It was taken out again.

A second try also refused a cursor past the replica's own end. In the simulator both lies then did no harm, restarts included. But a client that sent each replica
another first entry, and called it committed, still left all three `catching_up`. And it cost honest clients something: a replica that was behind went two seconds
without the cursor, which failed seed 498 of `Simulation.AgreesAgainAfterMostDisksGoBack`. So that was taken out too.

A third try took every claim as before, and only laid the blame afterwards. Disks give a stream a second history only through a
[resumption](../recovery/bug-a_second_returning_node_names_rounds_that_were_read_past.md), so voters that disagreed under the same one marked the stream as spoilt by its client,
and left it out of their nodes' health. In the simulator all three lies then left the nodes healthy, restarts included. But a false cursor on one replica just before
all restarted still made all three `catching_up`. Worse, with honest clients, 3,000 seeds of `Simulation.AgreesAgainAfterMostDisksGoBack` laid the blame 9 times, and in 3 seeds
a cluster that called itself whole didn't serve the stream. An operator would be told that nodes are safe to stop while they hold the only copy of a history. It was taken out.

No check at one replica can do it, since each is told something that an honest client could have said. A real fix has replicas check each claim with their peers
before they act on it, which is a new protocol, with more messages for every commit.

Replicas [now ignore a position past their committed rounds](../recovery/bug-a_lagging_replica_brings_no_position_to_another_history.md), which ends the first lie.

**Fix:** A replica takes no client's release past its own saved cursor. It asks a peer for a copy, which brings the cursor if there is one.

**Test:** `FalseClaims.AReleasePastTheSavedCursorDiscardsNothing`.

**Cost:** A replica that missed a cursor keeps those rounds until it next hears from a peer.

[False cursors and commits](../log/bug-a_false_commit_makes_no_node_unhealthy.md) have their own entry.
