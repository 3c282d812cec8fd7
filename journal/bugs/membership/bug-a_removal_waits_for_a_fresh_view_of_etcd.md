# `machine remove` returned while the machine was still a voter

**Found by:** seed 132 of the cluster's simulator, with an experiment that pings every 10 ms. The experiment only changed the schedule.

**How it showed, and why:** Node 4 became a voter at 1.9 s, and left the catalog at 2.7 s. A node reads etcd's members every 1.5 s, so three nodes still reported the four voters from before it had joined. The one node with a
fresh view was paused, and the removal returned. Nothing was lost, but the operator may then stop a machine that a quorum still counts.

**Fix:** A node says which revision the catalog had reached before it read the members. A removal ends only on a view from after the machine left the catalog.

**Test:** The case "by what they saw before it joined" in `cluster_status.test.cc`. With this rule added to the experiment, seed 132 passes.

**Cost:** None that was measured. The command already waited for a node to see the member go.
