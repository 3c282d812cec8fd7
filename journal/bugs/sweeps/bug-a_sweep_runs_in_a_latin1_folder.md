# A sweep failed under a name that isn't UTF-8

**Found by:** a model that wrote none of the code, testing what the program relies on.

**How it showed:** A raw JSON exception.

**Cause:** Paths went into JSON as they were: the workload's in `run.json`, and a file's in the metadata.

**Fix:** Bytes that aren't UTF-8 become U+FFFD there.

**Test:** `test_a_sweep_runs_where_names_are_not_utf8`.

**Cost:** None known. No round's path is touched.
