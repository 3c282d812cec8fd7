# `recover` dropped the fuller estimate if 0.3.0 had ended it

**Found by:** a model that wrote none of the code, testing the fix of [the same bug](../recovery/bug-recover_keeps_the_fuller_estimate.md) across an upgrade.

**How it showed:** c689fd7a ended a run with 4,361 runs of splitting. After an upgrade, a restore and a second end, `recover` kept 28.

**Cause:** Results are ranked by a count in the run's record. c689fd7a left runs of splitting out of it, and the first fix mended only new records.

**Fix:** A record now says whether its count has them. If not, each node reads the result itself, and gives that total to `recover` and to its own list of jobs.
Reading it only in `recover` wouldn't do: a returning node ranks the two ends by itself, and removes the loser's files.

**Test:** The script, and `JobMemory.GoesByAResultThatHasMoreThanItsRecordSays`.

**Cost:** At each start, a node reads once every result that 0.3.0 ended, and its first status waits for that.
