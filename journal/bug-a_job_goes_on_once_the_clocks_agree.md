# A clock that was briefly wrong, or set back, stalled a job

**Found by:** a model that wrote none of the code, testing upgrades and a cluster's life.

**How it showed, and why:** A generator turned the start into monotonic time once, by whatever its wall clock said. The lead took
a negative age for a run that hadn't started.

**Fix:** As in `bug-a_clock_that_is_ahead_at_boot_ends_no_job.md`. A generator whose start moves lets its streams go.

**Test:** `RunClock.*`, which tests the new class and so has no run without the fix.

**Cost:** As there.
