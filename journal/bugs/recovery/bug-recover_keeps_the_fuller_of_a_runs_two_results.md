# An empty result, or a lost one, displaced a job's counts in `recover`

**Found by:** The test of that name, which failed in CI, and in 7 of 64 shortened runs.

**How it showed, and why:** There were three causes. A run that ended with 0 shots looked like the record of an earlier release,
which always wins, so it replaced 112 million shots. A returning node offered a fuller end whose result it had never fetched, and
`recover` then dropped the only result that could be read. And the test took `safe_to_stop` to mean that node 2 had heard of the
end, which it doesn't promise.

**Fix:** A record says whether it gives its shots. A node offers a listed run's end only if it holds the result. The test waits
until node 2 has the result, and its assertion is unchanged.

**Test:** `JobMemory.KeepsTheFullerOfTwoEndsOfARun`, and `test_recover_keeps_the_fuller_of_a_runs_two_results[True]`. Both were
seen failing without the fix.

**Cost:** None on a round's path. The field was never released.
