# A producer from before a restore went on, and evicted its successor

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed:** It was told that its shot was sealed, not that its rounds were lost. After `seal` it wrote on, and the newer
producer failed.

**Cause:** Generations go back with the disks, so its epoch outranked its successor's, and any request with a greater epoch won
the promise. It saw a loss only if the log had fewer entries than it had committed.

**Fix:** Only an opening bid, or a coordinator, brings a replica a new owner. Any other is disowned, and a quorum that disowns a
writer's bid proves the loss. A recovered log with fewer rounds than were acknowledged is a loss too, which covers a seal in the
place of a lost batch.

**Test:** `Restore.AProducerFromBeforeItIsToldOfItsLossAndEvictsNobody`, `Restore.ASealInThePlaceOfALostBatchIsALoss`. The new
rule also made the simulator's planted bug `kSkipFence` harmless, so that bug now strips the requests' tokens too, and is caught
again.

**Cost:** A replica that missed an opening asks a peer before it takes that writer's entries. `NotHere` has one more field. The
first release's clients don't say when they open, and are exempt.
