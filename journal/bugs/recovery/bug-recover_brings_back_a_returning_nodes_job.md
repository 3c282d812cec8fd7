# A node that returned after `recover` deleted its finished jobs

**Found by:** a model that wrote none of the code, testing upgrades and a cluster's life.

**How it showed, and why:** It removed the folder of any run that its new catalog lacked.

**Fix:** `JobMemory` saves the records that a node has seen. Files go only if the same history has deleted the job, by the rule
that streams use. Other records are kept, shown as a `problem`, and merged by the next `recover`. Another cluster's `jobs/` is set
aside with its journal.

**Test:** `test_recover_brings_back_the_job_of_a_node_that_was_away` in `tests/job/test_job_files.py`, and `JobMemory.*`.

**Cost:** A new file, `jobs/memory`, is written whenever a job's record changes.
