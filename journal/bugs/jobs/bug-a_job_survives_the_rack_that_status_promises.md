# `status` promised racks that held most voters, or half of the nodes

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** With racks of 3, 1 and 1 nothing could be opened after the large one was lost. With 3, 2 and 1 a job hung. `status` counted only streams' copies, and `safe_to_stop` ignored the majority of all nodes.

**Fix:** It works out the same number for the voters and for all members, and says what fewer racks can stop. A node that the majority of all needs isn't `safe_to_stop`.

**Not chosen:** Letting a lead act with the voters alone. Counts are saved on a majority of all nodes, so it couldn't know that it had read them.

**Test:** `ClusterStatus.SaysIfARackHoldsMostVotersOrHalfOfTheNodes` and `NeedsTheLastNodeOfAMajorityThoughItHoldsNothing`. The simulator's stories again lose racks with half of the nodes. Streams must go on then,
and a job may wait for the rack only if `status` had said so.

**Cost:** None. Jobs still don't survive such a rack.
