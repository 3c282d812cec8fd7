# An extension hid a run's failure

**Found by:** a model that wrote none of the code, testing jobs.

**How it showed, and why:** Every command looked only at the last run.

**Fix:** A failure passes to the runs that are queued behind it, which still run and then end as failed. `job show` lists every
failed run, and a run's report has its failure.

**Test:** `JobPlans.AFailureIsHiddenByNoRunThatWasQueuedBehindIt`.

**Cost:** None known.
