# `job fetch` sets combined rows aside once the job has gone on

**Found by:** a model that wrote none of the code, testing [the fix to later fetches](bug-a_fetch_counts_the_rows_of_a_later_fetch_once.md).

**How it shows, and why:** A fetch, `sinter combine` with 500 other shots, an extension and a fetch give 3,000 shots and a warning, not 3,500. 0.2.0 leaves them out too. A row for a point that the extension adds is also set aside.
A row with more than the last fetch may as well be from a later fetch of the same job, whose shots would then count twice.

**Open.** No fix was built. The file is kept as `unread-stats.csv`.

**Test:** `tests/bugs/open/a_fetch_keeps_combined_rows.py`, expected to fail.

**Since then:** [labels on the shots](../../decisions/whose-shots.md) ended this, and its test is in `tests/results/test_stats_rows.py`.
