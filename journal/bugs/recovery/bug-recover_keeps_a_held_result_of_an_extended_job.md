# A result that nobody held displaced an extended job's counts

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** `recover` passes over an end whose result no node has, but looked only at a job's last run. With an extension queued behind it, the first run's lost result
displaced the one that could be read, and `job show` failed for good.

**Fix:** Both places look at every run.

**Test:** `Recovery.PassesOverAnEarlierRunsResultThatTheNodesSayTheyLack`, and `JobMemory.OffersTheFullerEndOfAnyRunHoweverItEndedIfItHoldsItsResult`.

**Cost:** None.
