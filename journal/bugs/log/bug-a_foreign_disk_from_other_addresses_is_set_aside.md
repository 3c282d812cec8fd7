# Another cluster's disk, from other addresses, wasn't set aside

**Found by:** a model that wrote none of the code, testing the leads that others had left.

**How it showed, and why:** The node asked for each id at the address in its own catalog, where nobody answered.

**Fix:** Without a quorum it also asks at the cluster file's addresses, but only to learn whether it is outnumbered.

**Test:** `test_a_disk_of_a_cluster_at_other_addresses_is_set_aside`.

**Cost:** None known.
