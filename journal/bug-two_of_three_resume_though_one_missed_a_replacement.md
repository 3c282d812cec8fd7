# Two intact nodes of three didn't resume if one had missed a replacement

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** Both waited "to compare disks with a majority". The supervisor had learned the later members from the newcomer's report, but heartbeats went by the saved catalog, so the two never exchanged stamps.

**Fix:** Heartbeats also go to the members of a later catalog of the same cluster, and theirs count.

**Not chosen:** Counting any node that the cluster file lists. With an old file, a removed machine could then vouch for an old disk.

**Test:** `Members.AMajorityResumesThoughOneMissedAChange`.

**Cost:** None.

**Open again** since e66a348d, by which a learner removes a silent voter, even one that is not being replaced.
