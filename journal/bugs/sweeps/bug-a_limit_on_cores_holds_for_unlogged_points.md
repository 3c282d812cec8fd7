# `--cores` didn't limit a job's unlogged points

**Found by:** reading. One page said that a user never gets more of a node, and another that unlogged points do.

**How it showed, and why:** Only the units' scheduler knew the limit, and those points are decoded by generators. A user with 0.1 cores took 22 s of
CPU time in 33 s.

**Fix:** The lead keeps a credit for each limited user on each node. It grows by the limit, less what the user's streams take of that node's units,
and each lease is charged what it really took.

**Tests:** `test_a_limit_on_cores_holds_for_unlogged_points` and `RangeDealer.KeepsAUserWithinTheirCoresAndGivesTheRestToOthers`.

**Cost:** Fields are appended to a node's survey. The limit holds on average: a lease takes a whole core for a quarter of a second.
