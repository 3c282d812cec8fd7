# One user's gaps took the cores, whatever her limit

**Found by:** a model that wrote none of the code, testing the fixes to jobs.

**How it showed:** With `--cores 0.5`, a job of streams with gaps took 3 of 4 cores. Another user's unlogged job kept 3% of its shots.

**Cause:** Generators find those gaps, and only the nodes' decoding was charged. Fewer threads for each user still left her 2.1 cores.

**Fix:** Gaps rest as runs of splitting do, by one `CoreBudget`. They get what decoding leaves of the limit, and what they take is no longer dealt to her unlogged points.
They always get a tenth, or another stream of hers could stop them for ever.

**Test:** `test_a_generator_keeps_to_a_users_cores`, which also measures splitting.

**Cost:** Two readings of a thread's clock for each batch with gaps. She may pass her limit by that tenth.
