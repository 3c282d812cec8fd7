# `analyze` takes an independent file without errors for an older copy

**Found by:** a model that wrote none of the code, testing [the fix](../recovery/bug-an_older_copy_of_a_sweeps_rows_is_refused.md) that caused it.

**How it shows, and why:** A bare CSV file of 1,000 shots and no errors is refused beside a directory that had just those counts after an earlier run. 0.2.0 adds them. Earlier reports are compared by counts alone.

**Open.** Accepting such files would count a real copy's shots twice without a word, which is worse, so the fix stays. The file's own directory is accepted.

**Test:** `tests/bugs/open/an_independent_file_without_errors_is_added.py`, expected to fail.

**Since then:** [labels on the shots](../../decisions/whose-shots.md) ended this, and its test is in `tests/results/test_stats_rows.py`.
