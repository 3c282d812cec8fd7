# `job cancel` dropped the counts of machines that were down

**Found by:** a model that wrote none of the code, testing jobs.

**How it showed, and why:** The lead asked for a majority of the cluster, not of each stream's replicas, and then deleted the
streams.

**Fix:** A run that is cut short waits for a majority of each unfinished stream's replicas, and `cancel` says so. `job show` falls
back on the nodes' progress meanwhile.

**Test:** `test_cancel_waits_for_the_replicas_of_every_stream` in `tests/job/test_job_faults.py`.

**Cost:** `cancel` waits for an absent cell, until it returns or its streams are deleted.
