# Deleting the model cache ended a sweep

**Found by:** a model that wrote none of the code, testing sweeps and their analysis.

**How it showed:** "directory iterator cannot open directory", and status 1.

**Cause:** Errors of the cache were the sweep's.

**Fix:** A cache that can't be read is a miss, and one that can't be written is a warning. That covers a full disk too.

**Test:** `test_a_sweep_outlives_its_cache`.

**Cost:** None known. No round's path is touched.
