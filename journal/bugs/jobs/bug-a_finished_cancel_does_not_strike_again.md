# A node that woke repeated an old `cancel` or `submit`

**Found by:** a model that wrote none of the code, testing jobs.

**How it showed, and why:** A change that timed out was sent to the next node too, and named neither the runs nor the revision
that it was meant for.

**Fix:** `cancel` names how many runs it saw. `submit` names a revision, and deleting a job writes a tombstone. `delete` sends
nothing for a job that hasn't ended.

**Test:** `JobPlans.ALateCancelSparesTheRunsThatWereAddedSince` and `ALateSubmissionBringsNoDeletedJobBack`.

**Cost:** Fields are appended to two changes. It needs the new command too.
