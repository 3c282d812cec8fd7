# A backup's result replaced a job's full one

**Found by:** a model that wrote none of the code, testing jobs.

**How it showed, and why:** A timed job was done with 89.5 million shots. `recover` ran from a backup while the only intact node
was away, and the run ended again at once, with 162,348. The two ends tied, so the returning node dropped its own.

**Fix:** A run's record has its result's shots, and the fuller end is kept. The returning node reports it until `recover` has
taken it. An end that doesn't give its shots is of an earlier release, and so came first, and is kept.

**Test:** `JobMemory.KeepsTheFullerOfTwoEndsOfARun`, `test_recover_keeps_the_fuller_of_a_runs_two_results`.
`JobMemory.KeepsTheFullerOfTwoEndsOfARun` fails if shots aren't compared.

**Cost:** A run's record has one more field.
