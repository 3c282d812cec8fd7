# `machine remove` dropped the only copy of a stream that the catalog lacked

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** A node missed `recover`, and returned with a stream that no other disk had. A second `recover` would have brought it back, but
`status` showed the node as `serving`, with no problem. `machine remove` moves only the streams that the catalog lists, so it ended well, and said that the
machine could be wiped.

**Fix:** `status` names such streams as the node's problem, by the test that `recover` uses. `machine remove` and `machine replace` refuse to take out a node
that has streams, moves or runs of jobs which the catalog lacks. `remove` looks before the drain too.

**Test:** `test_a_returning_node_with_the_only_copy_of_a_stream_is_not_removed`, which fails without the fix, `ClusterStatus.SaysThatANodeHasAStreamThatTheCatalogLacks` and
`ClusterStatus.NeedsAReturningNodeForRecoveryBeforeItHasSettled`.

**Cost:** A removal asks for the cluster's status twice more.

**What failed:** The first form judged only a node that had settled, so one that had just started, or whose catalog had forked, could still be removed. Its own
copy of the catalog and its journal are now searched for streams. Its moves and jobs still count only once it has settled.

**What is left:** Nothing is known of a node that doesn't answer, and a dead one must be removable. Stopping it is thus also the way to give its streams up.
