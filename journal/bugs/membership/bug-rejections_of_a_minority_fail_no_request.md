# One cut-off node's rejection failed a valid user's calls

**Found by:** a model that wrote none of the code, testing revocations.

**How it showed:** One of three nodes was cut from its peers, and missed `user add`. The new user's client then reached only that node for 6 s.
`open_producer` failed after 1.1 s, saying that her certificate was unknown or revoked.

**Cause:** While no node was connected, a request took any node's rejection as final after a second. Only open streams asked for a majority, and that of the nodes with a link.
A single rejection also grew old by itself while its node was down.

**Fix:** One rule for both: most of the members must each have gone on rejecting for a second. A revoked user is told after 1.2 s, with or without a silent node.

**Test:** `Rejections.*` and `RejectionsInCells.*`.

**Cost:** While most nodes are down, a revoked user's opening waits its 60 s like anyone's. Its message then has the rejection.

**Wrong guess:** That a raised limit or a new stream would fail in the same way. Neither did: a node refuses for those only by a catalog that it has just read.
