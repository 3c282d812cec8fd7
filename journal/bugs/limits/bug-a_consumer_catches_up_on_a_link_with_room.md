# A consumer's hedges filled its own link

**Found by:** a model that wrote none of the code, testing the core on capped links.

**How it showed, and why:** A sweep whose corrections took half of its incoming link fell behind for good after a pause of 10 s.
Each node queued 8 MiB for it, so every node seemed stuck. Streams subscribed elsewhere, outside the hedges' budget, and the same
corrections came from up to five nodes. Reading 41 MB of 100 streams at 1 MB/s took over 174 MB.

**Fix:** A hedge is charged eight times its share of the queue that it leaves, as the node's pings measure it. Behind a long queue
no hedge is free, and no stream moves for balance. A node queues 1 MiB. The charge alone passed the script, but the 100 streams
still took 168 MB: their whole backlog was queued before any delay could be measured. With the shorter queue they took 47 MB.

**Test:** `RouteTest.SeldomLeavesNodesWhoseCorrectionsQueueOnTheWay`.
It fails without the hedge's higher charge, and with a stuck stream's hedge free. It passed with a silent node left for free, so
`RouteTest.LeavesASilentNodeWhoseAnswersQueueOnlyWithinTheBudget` was added, which fails then.

**Cost:** Streams leave a node whose own link has become very slow over some seconds, and not all at once.
