# `recover` replaced a running job's counts with a smaller result

**Found by:** a model that wrote none of the code, testing restores.

**How it showed:** A job that was cancelled after a backup ran again on the restored nodes, and showed 8,705 shots. The third node returned, and after `recover` the job was `cancelled` with 638.

**Cause:** The restored catalog passed for an ancestor of the third node's, as it did for streams. Any end of a run also outranked a run that hadn't ended, since a record doesn't change as its run counts.
For the same reason a node removed a job's files if a rebuilt catalog had once had the job, whatever it had counted here since.

**Fix:** Nodes report what they have saved of each running run, and `recover` keeps whichever side has more. A run that is kept goes on, and a later one waits again. A node that was away
offers its running run in the same way. It removes a job's files only if the catalog's history had the job's last state.

**Option:** The kept run could have been cancelled again, with its counts. But a restore may be meant to undo that cancel, and a job that runs on loses nothing.

**What failed:** An extension's count had the earlier runs of splitting twice, as a model that wrote none of the code showed (`JobMemory.CountsAnEarlierRunsSplittingOnce`).
It is now a lower bound, so new runs of splitting may go uncounted if earlier runs had other points.

**Tests:** `JobMemory.AnotherHistorysDeletionTakesOnlyWhatThatHistoryHad`, and the two after it.

**Cost:** A job that was deleted after a recovery comes back, if a node that missed the recovery has more of it. A run that such a node brings back after its streams were deleted ends as `failed`, with its counts.
