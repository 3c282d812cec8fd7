# In a fork, a result that no disk held displaced a job's counts

**Found by:** a model that wrote none of the code, testing restores and upgrades.

**How it showed, and why:** Two histories had each ended a run. The fuller end's result was on no disk, `recover` kept that end, and
`job show` failed. [An earlier fix](../recovery/bug-recover_keeps_the_fuller_of_a_runs_two_results.md) covered the ends that a returning node
offers, but in a fork they come from its copy of the catalog.

**Fix:** Each node reports the results that it lacks. `recover` passes over a last run's end whose result no node holds, if some node holds another.

**Test:** `Rebuild.KeepsTheFullestResultThatSomeNodeHolds`, seen failing without the fix, and `Recovery.PassesOverAResultThatTheNodesSayTheyLack`.

**Cost:** A field is appended to `NodeReport`.
