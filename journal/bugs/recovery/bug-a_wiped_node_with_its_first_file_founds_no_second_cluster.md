# A wiped node with its first cluster file founded a second cluster

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** A cluster had grown from one node to three. The first lost its disk, and started with the file that listed only itself. Clients with the present file reached it, found empty streams, and had rounds acknowledged that were
later set aside. Founding went by the file alone, though the other two were sending heartbeats.

**Fix:** A node asks each unknown machine whose heartbeats come. If it is empty and that one lists it, it takes those members and joins. It founds nothing within 2 s of such a heartbeat, nor, with credentials, of its own start.
If the others were away, and it has founded, it ends with an error once a larger cluster that lists it serves.

**Not chosen:** Listening without credentials too. Those clusters are on one machine, with one file, and every local sweep would start later.

**Test:** `test_a_wiped_node_with_its_first_file_keeps_up_no_second_cluster`.

**Cost:** A new cluster with credentials starts 2 s later.

## While all the others are away

The node then can't tell that it isn't new, but its clients can. Each greeting and command says how many nodes the caller knows, from its file or from the cluster.
A node that has never known half as many turns it away, and says why. So no client with the present file, and none that was running, has anything acknowledged there. The same test shows it. It costs two fields. 0.2.0 recorded no removals, which [needs more care](../upgrades/bug-an_old_file_works_on_a_cluster_that_shrank_before_the_upgrade.md).

## With the first file at both ends

That left a new client that has the first file too, or is of an earlier release. Every byte that the node and the client hold is then as on the cluster's first day, and nobody else speaks.

**Wrong guess:** That no fix was possible, since every script that starts a cluster would have to give an order to found it. Only those of one or two machines must.

**Not enough alone:** A guard on the later nodes' certificates in the folder of credentials. Another machine that missed the new file has missed those too. It is used on loopback, where all share the folder, and `init` lets an operator start afresh there.

**Fix:** [`seamgrid init`](../../decisions/founding.md). That entry lists the holes that remain.

**Tests:** `tests/cluster/test_founding.py`, and `a_wiped_founder_acknowledges_nothing_to_its_first_file.py` in `tests/bugs/fixed`.
