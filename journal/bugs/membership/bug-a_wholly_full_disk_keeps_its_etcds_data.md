# A node with no free block wiped its etcd's data

**Found by:** a model that wrote none of the code, testing the core.

**How it showed, and why:** It then couldn't help to make a quorum once it had room. A node tells a lack of room from bad data by etcd's log, which is on the same disk, and was empty.

**Fix:** An end counts as a lack of room if under 1 MiB was free when etcd started, or is when it has ended.

The first fix also took any end without a reason for one, to cover quotas. That was wrong: `EtcdFaults.AnOldDiskAndALaggingMemberDoNotOutvoteTheCurrentOne` then failed once, with an old disk whose etcd ended
without a word, and was started again for ever.

**Test:** `test_a_node_keeps_its_etcds_data_though_etcd_has_no_room_for_its_log`.

**Cost:** None. Past a quota, which the free space doesn't show, an etcd that can't log still passes for damaged.
