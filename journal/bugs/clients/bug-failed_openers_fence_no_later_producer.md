# Openers that had given up ended a later producer and consumer

**Found by:** a model that wrote none of the code, following the leads that other testers left. The two later cases were found by
reading the first fix.

**How it showed:** Clients tried to open a stream while only one node was up. Later that node returned to a running producer and
consumer, which both failed with "a newer one has opened it". After the first fix, two openers in a row that died between their
bids to single replicas did the same. So did one, if a node then acted for the idle owner, as it does in a move.

**Cause:** Each opener outbid the greatest promise that it had seen by a generation, even one that only a minority held, and left
its own behind. That then outranked the real owner's epoch. And a coordinator writes in the name of the greatest promise, which
could be a dead opener's in the owner's own generation.

**Fix:** A bid in a generation exists only once a quorum has promised the one before. An opener first asks with generation 0, which
no replica grants or saves, and if need be brings a quorum up to the greatest generation with an epoch that is nobody's. Every later
opener hears of that generation, so no leftover is in a later one than its own, and an owner outbids those of its own. A coordinator whose
quorum shows that another opened first in its generation goes on in that one's name.

**Test:** `ProposerTest.OpenersThatGaveUpInAnOutageEndNoLaterOwner`, `DyingOpeners.EndNoLaterOwner`,
`FourNodes.AMoveUnderADeadOpenersNameEndsNoOwner`.

**Cost:** The first opening of a stream's producer, and of its consumer, takes one more round trip, without a sync. A reopening
takes as many as before, and one more if a replica in its first quorum missed the last. It takes new clients. No message changes.

**What was tried first:** Waiting for a quorum's answers before the second bid, which left the case of two openers. And letting the
owner ignore what a coordinator wrote in another's name: the replicas then disowned it.
