# `job fetch` replaced a run that a restore had taken back

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed:** A job's second run was fetched, and lost in a restore. A fetch into that directory was refused as "other results". Once
the job was extended again, it replaced the lost run's counts without a word, and `run.json` kept that run's seed.

**Cause:** Runs were matched by their number alone.

**Fix:** `run.json` keeps each run's tag, which must agree. Where 0.2.0 fetched it, the seed must. Otherwise the fetch is refused, and names the run that only the directory has.

**Test:** `test_a_fetch_replaces_no_run_that_a_restore_took_back`.

**What failed:** Comparing seeds alone. A model that wrote none of the code, testing the fix, gave both runs one seed.

**Cost:** A fetch reads the plan of each run that 0.2.0 fetched.
