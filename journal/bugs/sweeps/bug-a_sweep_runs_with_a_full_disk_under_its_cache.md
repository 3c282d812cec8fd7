# A full disk under the cache ended a sweep

**Found by:** a model that wrote none of the code, reading it.

**How it showed, and why:** If the cache's folder couldn't be made, a temporary one was, and that failed too if it lay on the same disk.

**Fix:** The models are then only kept in memory, as they already were.

**Test:** `test_a_sweep_runs_with_a_full_disk_under_its_cache`.

**Cost:** None known.
