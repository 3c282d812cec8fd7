# A sweep redrew the figures of a hard-linked snapshot

**Found by:** a model that wrote none of the code, testing clients and results.

**How it showed, and why:** Fits and plots were written in place, so after `cp -al` the snapshot's changed with the live directory's, and
disagreed with its `stats.csv`. Files of failed shots had the same flaw: extending a snapshot of a running sweep cut the original's short.

**Fix:** A figure with other links is removed before it is written. A file of failed shots is first replaced by its own copy.

**Test:** `test_extending_a_sweep_changes_no_file_of_a_hard_linked_snapshot`, `Out.TrimsNoFailedShotsOfAHardLinkedDirectory`.

**Cost:** One copy of each such file of failed shots.
