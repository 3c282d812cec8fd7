# A clock that was briefly wrong, or set back, stalled a job

**Found by:** a model that wrote none of the code, testing upgrades and a cluster's life.

**How it showed, and why:** A generator turned the start into monotonic time once, by whatever its wall clock said. The lead took
a negative age for a run that hadn't started.

**Fix:** As in `bug-a_clock_that_is_ahead_at_boot_ends_no_job.md`. A generator whose start moves lets its streams go.

**Test:** `RunClock.*` and `test_a_job_goes_on_after_a_power_loss_whatever_the_wall_clocks_say`. If a generator takes the start once from its own wall clock,
five of the seven unit tests fail, and so does the other with clocks set back. If the saved age is ignored, two of them fail, and it does too.

**Cost:** As there.
