# Five wiped nodes founded a second cluster

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** The first five nodes founded a cluster if all that answered were blank. The silent ones held the data.

**Fix:** Founding needs a blank answer from every node of the cluster file.

**Test:** `MembershipRules.FiveBlankNodesFoundNothingWhileAnotherIsSilent`.

**Cost:** A new cluster of more than five doesn't start until its last machine is up. `status` names the missing ones.
