# One wrong wall clock ended a job early

**Found by:** a model that wrote none of the code, testing upgrades and a cluster's life.

**How it showed, and why:** The lead measured a run's age by its own wall clock.

**Fix:** `RunClocks`: a generator that saw the start keeps it by the monotonic clock, and tells those that didn't. If none did,
they follow the median of their wall clocks. A plain median of all was considered, and dropped: with one of three machines down, a
single wrong clock would decide it.

**Test:** `test_a_clock_that_is_ahead_ends_no_job` in `tests/job/test_job_faults.py`, and `RunClock.*`.

**Cost:** A generator that has restarted asks others before it takes streams, for up to 3 s. Fields are appended to its report.

**Left open:** After a power loss on all machines, most wall clocks must be right. Errors under 5 s aren't corrected.
