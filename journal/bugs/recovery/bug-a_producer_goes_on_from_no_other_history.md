# A producer whose rounds were lost went on at the end of the other history

**Found by:** a model that wrote none of the code, testing the core's recoveries. Its scripts were lost, and only "two histories are joined" was left of its report.
The fixer found this one by reading, so it may not be the same.

**How it showed:** Two of three disks went back, and the stream was written anew, past its old end. The intact node returned, and `recover` kept the new history. A producer that had
stayed open was told that the nodes had sealed its shot, and its `acknowledged` leapt to the other history's end. After `seal` it wrote on from there.

**Cause:** The intact replica kept its promise to that producer, so it could win a new epoch. It then saw a loss only if the recovered log was shorter than what it had committed,
and took any other difference for the nodes' seal. So did a producer that had opened on the old disks, when the intact node's rounds came back in the place of its own.

**Fix:** An owner goes on only from a log that ends at one of its own marks, or at a bare seal right after one. It remembers the marks of a tail that it has abandoned until a quorum
holds the recovered log, since that tail may come back until then. Any other log is a loss.

**Tests:** `OutlivingProducer.DoesNotGoOnFromTheOtherHistory` and `TwoHistories.AProducerOnTheOldDisksTakesNoReturningRoundsForItsOwn`, seen failing without the fix.
`Simulation.KeepsEveryPromise` now also fails if a client is told of a loss.

**Cost:** A reopening notes one mark for each unacknowledged batch.

**Limit:** The check is the client's, so a producer of 0.2.0 lacks it. The nodes [disown such a producer](bug-a_dropped_history_fences_no_live_client.md) instead.
