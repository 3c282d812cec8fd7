# One cut link kept a job from starting

**Found by:** a model that wrote none of the code, testing jobs.

**How it showed, and why:** The lead waited to see every stream open, and couldn't ask the node that had some. That node's streams
wouldn't have heard of `max_errors` either.

**Fix:** The clocks also start once a majority is ready and no more streams have opened for 30 s. A lead that is turned away still
gets the counts, and tells its own node.

**Test:** `test_streams_that_the_lead_cannot_see_start_and_stop` in `tests/job/test_job_faults.py`.

**Cost:** Such a job starts 30 s late.
