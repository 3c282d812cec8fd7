# A user's `up` failed after root had added a node

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** Root's `up` [gave her the new directory](../recovery/bug-root_restarts_a_users_wiped_node.md), but not the new log, which she then couldn't open.

**Fix:** It makes the log for her too, if there is none.

**Test:** `tests/bugs/fixed/a_user_restarts_her_cluster_after_root_added_a_node.py`.

**Cost:** None.
