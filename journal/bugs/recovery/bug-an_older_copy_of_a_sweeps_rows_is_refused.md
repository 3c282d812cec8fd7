# `analyze` added an older copy of `stats.csv` to its sweep

**Found by:** a model that wrote none of the code, testing the clients.

**How it showed:** The file was copied at 10,000 shots, and the sweep extended to 40,000. `analyze` of both gave 50,000.

**Cause:** A bare file has no seeds, and the sweep had rewritten the row that would have given it away.

**Fix:** A bare file is refused if all the points that it shares with one of the directory's earlier reports have that report's counts.
0.2.0 wrote those reports too.

**Test:** `test_a_bare_older_copy_of_a_sweeps_rows_is_refused`.

**Cost:** Reports have no seconds, so a colleague's file with just those counts, as with one point and no errors, is refused too. Their
directory is accepted.

**What is left:** A copy from the middle of a run, or beside another bare file, looks like independent shots, and is added. Refusing
every bare file that shares a point would end a documented use.

**Since then:** [labels on the shots](../../decisions/whose-shots.md) ended this, and its test is in `tests/results/test_stats_rows.py`.
