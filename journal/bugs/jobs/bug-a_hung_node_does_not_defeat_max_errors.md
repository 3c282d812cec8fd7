# A hung node's streams ignored `max_errors`

**Found by:** a model that wrote none of the code, testing jobs.

**How it showed, and why:** Its generator kept them on the other replicas, but hears counts only from its own node.

**Fix:** A generator lets its streams go once its node has been silent for 5 s.

**Test:** `test_a_hung_node_does_not_defeat_max_errors` in `tests/job/test_job_faults.py`.

**Cost:** Streams move when a node stalls for that long.
