# A dead node's successor was wiped, and the catalog stopped

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** The successor was first started on the wrong disk. It became a fourth voter beside the dead one, so the two intact nodes were no longer a quorum without it.

**Fix:** Four voters outlast no failure that three of them don't. So beside a silent voter the newcomer leaves the last place free until it is admitted, and for as long as the silent one is drained.
A voter whose machine has left no longer fills a place, since removing it may take the newcomer's vote.

**What failed:** At first the learner removed the silent voter. That [brought back a worse bug](bug-two_of_three_resume_though_one_missed_a_replacement.md).
Removing only the machine that is being replaced wasn't built: the catalog learns which that is only at the admission, and after `machine add` never.

**Tests:** `Members.ADeadOnesSuccessorMayFailUntilItHasTakenOver`, seen failing without the fix, and `test_a_newcomer_beside_a_dead_node_may_lose_its_disk`.

**Cost:** In such a replacement the newcomer's etcd starts last, so a closed port of etcd's shows only then.
