# `safe_to_stop` was true for a node that bridges a cut link

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** It counted healthy nodes, and no report said who reaches whom. Stopping the bridge stopped the catalog.

**Fix:** Each node reports the peers that it misses: by heartbeats, and for voters of other cells by its supervisor's last survey. A node is safe to stop only if, among the
voters and among each stream's replicas, one that stays is in touch with a majority. That one can lead etcd, and pass the log's messages on.

**Test:** `ClusterStatus.NeedsTheNodeThatBridgesACutLink` and `Placement.ANodeThatBridgesACutLinkIsNotSafeToStop`.

**Cost:** A further field in a node's status. `machine drain` and `remove` now wait while their machine is such a bridge. A cut of etcd's peer port alone isn't seen.
