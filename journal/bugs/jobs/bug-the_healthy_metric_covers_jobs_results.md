# A node that lacked jobs' files was healthy in its metrics

**Found by:** a model that wrote none of the code, testing operators' tools.

**How it showed:** A node couldn't save a job's results. `status` said `catching_up`, and `seamgrid_healthy` was 1.

**Cause:** The metric left out the pieces that a node awaits. **Fix:** It counts them.

**Test:** `test_a_node_that_lacks_a_jobs_files_holds_back_the_others`. **Cost:** None.
