# `job wait` failed when a node returned with an empty disk

**Found by:** a model that wrote none of the code, testing jobs.

**How it showed, and why:** That node didn't know the user yet, and its refusal of the line of progress ended the wait.

**Fix:** A failure to get that line only makes the next turn ask another node.

**Test:** `test_job_wait_outlasts_a_node_that_does_not_know_its_user` in `tests/job/test_job_faults.py`.

**Cost:** None known.
