# A sweep changed a hard-linked snapshot

**Found by:** a model that wrote none of the code, testing the fixes to sweeps' results.

**How it showed, and why:** [Rewriting `stats.csv` in place](../results/bug-rows_added_during_a_save_are_kept.md) changed the copy that `cp
-al` had made. Restored and extended with a seed, it counted the later shots twice.

**Fix:** A file with other links is replaced by its own copy before it is changed.

**Test:** `Out.LeavesAHardLinkedSnapshotAsItWas`.

**Cost:** A row that another program appends in that instant goes to the snapshot.
