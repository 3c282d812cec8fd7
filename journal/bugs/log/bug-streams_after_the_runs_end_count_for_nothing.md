# A short trial of a staged workload was refused

**Found by:** a model that wrote none of the code, testing [the fix](../limits/bug-check_refuses_a_revoked_user.md) that caused it.

**How it showed, and why:** A run of 3 s was refused for 4,200 streams at once, though 4,000 of them would start after an hour. The check didn't know the run's length.

**Fix:** It leaves out entries that start after the end.

**Test:** `test_check_counts_no_streams_that_start_after_the_end`, seen failing without the fix. The finder's script and its control passed once.

**Cost:** None.
