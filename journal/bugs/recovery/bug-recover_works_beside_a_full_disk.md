# `recover` failed while the newest node's disk was full

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** It always founded etcd on that node, and waited for every node that answers to be healthy. With
another founder it still failed: the full node couldn't set its old catalog aside, so it never took the new one, and its streams
stayed in doubt.

**Fix:** A node with room founds. A node takes the new catalog in memory, and keeps the old one aside before its next save.
`recover` needs a healthy majority, and doesn't wait for the other nodes whose disks are full.

**Test:** `test_recover_works_beside_the_full_disk_that_has_the_catalog`.

**Cost:** If the full node has the oldest etcd, it must be given a newer one to rejoin.
