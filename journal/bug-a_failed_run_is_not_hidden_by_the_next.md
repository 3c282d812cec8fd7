# An extension hid a run's failure

**Found by:** a model that wrote none of the code, testing jobs.

**How it showed, and why:** Every command looked only at the last run.

**Fix:** A failure passes to the runs that are queued behind it, which still run and then end as failed. `job show` lists every
failed run, and a run's report has its failure.

**Test:** `JobPlans.AFailureIsHiddenByNoRunThatWasQueuedBehindIt`.

**Cost:** None known.

**Left open:** `a_failed_run_is_not_hidden` deletes a stream as soon as its first shots show. `job wait` then exits 1, as it should,
but in 2 runs of 13 `job show` no longer listed that point, and the script failed on that. The cause wasn't traced.
