# A backup at its own address acted on the live cluster

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** A copy was started at the address of its machine, which was stopped or had been replaced, under a cluster file that had the
other nodes elsewhere. [An earlier fix](bug-deleting_in_a_copy_elsewhere_spares_the_live_cluster.md) compared only the node's own address. So it
started, and went by the addresses in its catalog: `stream delete` on the drill deleted the live stream.

**Fix:** A node also waits if its directory has half or more of the file's nodes at other addresses. Fewer may be ids that were used
again, so it asks those nodes, at the directory's addresses, and waits if they have removed it. As before, it goes on once the file's nodes show that the
directory is merely old, or another cluster's.

**Test:** `test_a_backup_at_its_own_address_reaches_no_cluster_that_its_file_has_elsewhere`. Both cases fail without the fix, and in both the live stream could be deleted.

**Cost:** If half of the ids have been used again at other addresses, a node no longer starts with the file from before; its log asks for the present one.
A directory from before then waits for a node with the later catalog. If fewer have, and an old address is silent, the start takes 10 s longer.

**Left open at first:** A file that omits the other nodes looks like one from before a change of machines. That was [fixed later](bug-a_drill_that_omits_nodes_spares_the_live_cluster.md).
