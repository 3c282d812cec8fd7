# A timed job of slow shots counted none

**Found by:** a model that wrote none of the code, testing jobs.

**How it showed:** A job of 15 s with gaps ended `done` with no shots. Cancelled, it kept the cores from the next job.

**Cause:** First leases and their parts were sized by defects alone, took minutes, and couldn't be stopped.

**Fix:** Until a point has been timed, its leases are a hundred times shorter. Parts go by the time that the earlier ones took. A lease stops between parts once its run has ended, or after a second.

**Tests:** `test_slow_shots_are_counted_a_few_at_a_time`, `CountLease.ReturnsWhatItHasOnceItsTimeOrItsRunIsOver` and `WrongEstimates.*`.

**Cost:** A point takes one more exchange with the lead to reach full speed.
