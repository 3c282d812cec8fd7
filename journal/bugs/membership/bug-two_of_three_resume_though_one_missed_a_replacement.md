# Two intact nodes of three didn't resume if one had missed a replacement

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** Both waited "to compare disks with a majority". The supervisor had learned the later members from the newcomer's report, but heartbeats went by the saved catalog, so the two never exchanged stamps.

**Fix:** Heartbeats also go to the members of a later catalog of the same cluster, and theirs count.

**Not chosen:** Counting any node that the cluster file lists. With an old file, a removed machine could then vouch for an old disk.

**Test:** `Members.AMajorityResumesThoughOneMissedAChange`.

**Cost:** None.

## It came back

From e66a348d on, a learner removed any silent voter before it became the fourth, so the absent node had no vote when it returned. That rule is gone, and [its own bug](bug-a_newcomer_that_starts_again_stops_no_catalog.md) has another fix.

**Why no test saw it:** The script wasn't in CI. The test above and `Operations.KeepEveryPromise` asked the cluster who its voters were, and then brought back enough of those. So they excused the very mistake.
Both now require that the absent node keeps its vote unless there is a spare, and the first failed on the old rule. The script is in `tests/bugs/fixed`.

**The same mistake elsewhere:** A learner that took 4 s to start, or whose etcd ended once, also blamed a silent voter. Of three voters it now removes one only after 20 s, or 4 s of failed starts (`MembershipRules.ASlowOrUnluckyFourth*`).

**Still open:** A node that is frozen, and not off, loses its vote, since no etcd can start while a voter takes connections and never answers. So does one of five, to the sixth machine. It counts again once it has met a quorum.
[No fix is complete](bug-a_majority_resumes_though_one_lost_its_vote.md).
