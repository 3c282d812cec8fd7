# Openers that had given up ended a later producer and consumer

**Found by:** a model that wrote none of the code, following the leads that other testers left.

**How it showed:** Clients tried to open a stream while only one node was up. Later that node returned to a running producer and
consumer, which both failed with "a newer one has opened it".

**Cause:** Each opener outbid the lone node's promise by a generation, and left that promise behind. It then outranked the real
owner's epoch.

**Fix:** An opener raises its generation only once a quorum has answered it.

**Test:** `ProposerTest.OpenersThatGaveUpInAnOutageEndNoLaterOwner`.

**Cost:** An opener's second bid waits for a majority's answers to the first, in place of one. It takes new clients.

**Left open:** An opener that has heard a quorum, and dies between its bids to single replicas, still leaves a promise on a
minority. Two in a row on the same minority could end a later owner. Nothing is lost: that owner gets an error.
