# A node with no free block wiped its etcd's data

**Found by:** a model that wrote none of the code, testing the core.

**How it showed, and why:** It then couldn't help to make a quorum once it had room. A node tells a lack of room from bad data by etcd's log, which is on the same disk, and was empty.

**Fix:** An end without a reason is no evidence against the data. Nor is any end while under 1 MiB is free, when the log may be cut short.

**Test:** `test_a_node_whose_disk_is_full_keeps_its_etcds_data[no-room-to-log]`.

**Cost:** An etcd that bad data ends without a word is tried again for ever, and its node shows as `failing`.
