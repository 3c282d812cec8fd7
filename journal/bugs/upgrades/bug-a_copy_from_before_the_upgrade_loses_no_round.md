# A backup of an earlier release passed for the original

**Found by:** a model that wrote none of the code, testing [the wait of copied disks](../recovery/bug-an_old_copy_and_an_absent_peer_lose_no_round.md).

**How it showed, and why:** A backup of 0.3.0 had no mark, and so counted as an original. The stream went on from shot 10 of 20.

**Fix:** [The last segment's times](../recovery/bug-a_snapshot_that_is_copied_over_the_data_loses_no_round.md) show a copy by `cp -a`, `tar` or `rsync -a`, whichever release wrote it.

**Not chosen:** Taking every unmarked journal for a copy. The script's absent node has no mark either, so the two would pass for a restored majority. Without that excuse, every upgrade with a machine down would need `recover`.

**Tests:** `CopyMarks.ShowACopyOfFilesThatWereNeverMarked`, and the script.

**Cost:** None more.

Such a backup that is put back without its times, as by `cp -r`, has [a fix of its own](bug-a_plain_copy_from_before_the_upgrade_loses_no_round.md).
