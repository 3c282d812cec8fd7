# Two independent comparisons were refused as copies

**Found by:** a model that wrote none of the code, testing sweeps.

**How it showed:** `analyze` refused the saved results of two `collect` calls with different seeds, since PyMatching had no errors at one point in
both.

**Cause:** A compared decoder's row had no label of its shots and no seconds, so equal counts passed for a copy.

**Fix:** It gets the labels of the first rule's row. If it had only some of those shots, they are labelled as the first run's, so that two snapshots
of one directory still overlap.

**Test:** `tests/sweep/test_collect_identity.py`: `test_independent_comparisons_add_up_and_copies_dont`.

**Cost:** None.
