# A dead node's successor was wiped, and the catalog stopped

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** The successor was first started on the wrong disk. It became a fourth voter beside the dead one, so the two intact nodes were no longer a quorum without it.

**Fix:** A learner whose promotion would make the quorum need it first removes a voter that has been silent for 3 s.

**Test:** `test_a_newcomer_that_votes_beside_a_dead_node_may_lose_its_disk`.

**Cost:** Such a promotion takes up to 3 s longer, and the silent node joins etcd afresh if it returns.
