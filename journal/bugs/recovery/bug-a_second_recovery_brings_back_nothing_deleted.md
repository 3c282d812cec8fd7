# A second `recover` brought back a deleted stream and job

**Found by:** a model that wrote none of the code, testing the fixes to `recover`.

**How it showed, and why:** A copy that had gone further than the backup counted as a fork, and all its streams and jobs were
merged, also those deleted after the first recovery. This came with the fix for forks.

**Fix:** Across a recovery, each stream is judged by its own origin, and jobs by the node's memory of them.

**Test:** `Rebuild.ACopyThatWentFurtherThanTheBackupBringsBackNothingThatWasDeletedSince`.
It fails with the fix undone, for streams or for jobs.

**Cost:** None.
