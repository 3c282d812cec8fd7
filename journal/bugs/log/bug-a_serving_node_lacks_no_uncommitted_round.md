# A `serving` node lacked acknowledged rounds whose commit was lost

**Found by:** a model that wrote none of the code, testing leads from the journal.

**How it showed, and why:** Two nodes acknowledged 200 shots and crashed, one came back, and the third was `serving` without them. `status` took a silent or unhealthy replica to have nothing.
It also compared no cursors, and took `/metrics` and earlier releases at their word.

**Fix:** Such a replica may have anything. A node that answered for an entry has synced it, so it can lack only what a majority of the *others* has. It owes that much, of entries and of the cursor. If a majority of the others are unknown, it is `catching_up`.
A whole replica counts even while its node catches up on another stream. A release that counts no entries is compared by rounds. `/metrics` asks the nodes that share its streams, by the same rule.
At first it went by the node's own catalog, and its test showed that a node which has just woken may not know of the stream at all. So it takes newer streams from its neighbours' answers.

**Not chosen:** One goal for all replicas. The holder of an unsettled tail would then be `catching_up` too.

**Test:** `OwedEntries.NoReplicaPassesWithoutWhatAMajorityAnsweredFor` tries every set of holders and of failures, for three to five copies. `test_a_node_that_missed_a_writer_is_healthy_only_with_its_rounds` reads the metric.

**Cost:** A scrape asks a node's fellow replicas, and takes up to a few seconds if it is behind. Beside a dead replica, a node that refused a batch which the third took is `catching_up` until that is settled.
A cursor that a node has just copied counts a moment before it is synced.
