# A removed machine passed for a new one at its address

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed:** Without credentials, `machine replace` was given the address of a removed node that still ran. It moved the streams off a real
replica, to a node that never started, and `status` showed that one as serving. Another name for a member's address did the same.

**Cause:** A node's status didn't say whose it was.

**Fix:** It now does, and `gather_status` calls a node unreachable if another answers at its address. Requests still name no node, so that an old
cluster file can reach the cluster through an address that has changed hands.

**Test:** `test_a_removed_node_passes_for_no_new_one`.

**Cost:** `NodeStatus` has a further field. A removed node that runs 0.2.0 doesn't send it, and so passed until [a later fix](../upgrades/bug-a_removed_node_of_the_second_release_passes_for_no_new_one.md).
