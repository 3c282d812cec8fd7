# A former holder deleted the only copy of an acknowledged tail

**Found by:** the author of [a failed fix](../recovery/bug-a_returning_replica_names_its_rounds_after_a_replacement.md) as a guess, and then a model that wrote none of the code, testing recoveries.

**How it showed, and why:** A replica crashed just after an acknowledgement, before it had saved the commit point, and was drained. The new replicas lost their disks, and
`recover` ran. The node returned, compared its copy only up to its saved commit point, and deleted it without a word. One that was still a replica let a copy replace such a tail.

**Fix:** If the stream has resumed since, the tail is weighed like any other entries. If the disks that held it went back, and the stream has no other rounds in its place,
the copy counts it as committed and reports the stream in doubt, so that `recover` completes it. Otherwise it is set aside.

**Tests:** `LeftOutCopy.CompletesAStreamFromATailThatItNeverKnewToBeCommitted` and `Simulation.NamesAnAcknowledgedTailOnlyIfItsPeersWentBack`, both seen failing without the fix.

**Cost:** A copy that has missed a resumption may stay up to about 4 s longer. After such a loss, `recover` may bring back rounds that were sent and never acknowledged.
