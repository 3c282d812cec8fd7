# A deleted stream's shots didn't outlast a power loss

**Found by:** a model that wrote none of the code, testing the fixes to jobs.

**How it showed, and why:** 1,610 shots became 0. Once a stream is deleted, only the nodes' progress has its tally, and they saved that only for
runs with unlogged points.

**Fix:** They save every run's, whenever the lead tells it.

**Test:** `test_a_deleted_streams_shots_outlast_a_power_loss`.

**Cost:** Each node syncs a small file once a second for each running job. Saving only at a deletion would race with the power loss.
