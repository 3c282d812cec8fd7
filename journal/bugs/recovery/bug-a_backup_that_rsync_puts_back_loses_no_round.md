# A backup that `rsync -a --delete` put back passed for the original

**Found by:** a model that wrote none of the code, testing [copies that are known by their times](bug-a_snapshot_that_is_copied_over_the_data_loses_no_round.md). The birth times that those replaced had caught it.

**How it showed, and why:** A stopped node's segments never change again, so `rsync` only removed the later ones, and put the mark back with its time. 20 shots became 10.

**Fix:** A mark that has changed since both its writing and the last frame shows a copy too.

**Test:** `CopyMarks.ShowABackupOfWhichOnlyTheMarkHadToBePutBack`.

**Cost:** None.
