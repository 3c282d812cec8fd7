# A consumer was told of a loss that never was

**Found by:** the log's simulator, in seeds 2493 and 3045, once it failed on any client that is told of a loss. It wasn't shown on real nodes.

**How it showed, and why:** One replica of three had missed the consumer's opening, a second lacked the rounds that it had read, and the third was slow. Both gave the same denial, so they made
a majority. Every majority has a replica that knows the owner, and one with the rounds, but they needn't be the same.

**Fix:** A denial says which it is, and only a majority of one kind proves a loss. A replica that missed the opening learns of it from its peers, and then answers about the rounds.

**Test:** `Restore.OneReplicaThatMissedItsOpeningAndOneThatLagsTellAConsumerOfNoLoss`, seen failing without the fix.

**Cost:** One more field in a denial.
