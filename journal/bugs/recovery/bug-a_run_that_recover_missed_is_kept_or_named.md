# A run that `recover` had missed was dropped without a word

**Found by:** a model that wrote none of the code, testing jobs.

**How it showed, and why:** A job was extended after a recovery, and a node then returned with another second run. The conflict
counted as nothing to add, so no command named it.

**Fix:** The node names the job as its `problem`, and `recover` names the run's folder whether or not it rebuilds. The files stay
until the job is deleted.

**Test:** `JobMemory.NamesARunWhosePlaceAnotherHasTaken`.
`JobMemory.NamesARunWhosePlaceAnotherHasTaken` fails if no rival run is found. It doesn't cover `recover`'s printing of them.

**Cost:** None.

**Left open:** The run's counts aren't merged. Each result includes the runs before it, and two second runs of one seed have the
same noise. Keeping it as a job of its own would let an extension repeat that noise.
