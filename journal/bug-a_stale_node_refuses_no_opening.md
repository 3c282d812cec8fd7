# A node that was cut off refused openings

**Found by:** a model that wrote none of the code, testing the log.

**How it showed, and why:** It judged the user's room by streams that had since been deleted, and a refusal is final.

**Fix:** A node reads the catalog afresh before it refuses. If it can't, the client tries another.

**Test:** `test_a_node_without_a_current_catalog_refuses_nothing_for_good`. It passes without the fix too,
probably since a client first looks the stream up, which needs a quorum. Only the script, with its cut links, fails without it.

**Cost:** A refusal takes one read of etcd.
