# With credentials, old disks never heard the newer machines

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** A node turned away every certificate that its own catalog lacked. So disks from before the cluster
grew were never told that they were old, and resumed.

**Fix:** A node that the cluster file lists, the catalog lacks, and this run hasn't seen removed may ask for etcd's report and
send heartbeats, and nothing else.

**Test:** `test_old_disks_with_credentials_hear_the_machines_added_since`.

**Cost:** A removed machine that a stale cluster file still lists can send heartbeats after a restart.
