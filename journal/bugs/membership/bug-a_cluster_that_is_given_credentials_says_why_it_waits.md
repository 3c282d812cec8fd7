# `no_quorum` came with no `problem`

**Found by:** a model that wrote none of the code, running the manual's commands.

**How it showed:** Credentials can't be added to a cluster that has run. With them added anyway, every node stayed `no_quorum` with an empty `problem`,
and `up` failed after two minutes with no cause. Taking the line out again brought the cluster back with its rounds.

**Cause:** The supervisor gives a reason only while it waits to start etcd. Here every node answers and every etcd runs, but they find no quorum.

**Fix:** `status` then says so, and names the two things to check. It doesn't tell which of them it is.

**Test:** `ClusterStatus.SaysWhatToCheckIfEtcdAloneFindsNoQuorum`.

**Cost:** None.
