# `status` said that a stopped cluster had no streams

**Found by:** a model that wrote none of the code, following the manual.

**How it showed, and why:** After `down` it printed "Streams: 0. Rounds acknowledged: 0.", which were the defaults, and then its error.

**Fix:** The line is left out unless a node has given a catalog. `--json` keeps its fields, and the exit status says that nobody answered.

**Test:** `tests/bugs/fixed/status_of_a_stopped_cluster_claims_no_empty_one.py`.

**Cost:** None.
