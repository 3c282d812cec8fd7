# A failed start of 0.3.0 made a journal pass for a copy

**Found by:** a model that wrote none of the code, testing the fixes to restores.

**How it showed:** Three nodes were killed, and one's start under c689fd7a failed on a busy port. It and one other then started under this release, and waited for the third or for `recover`. Nothing was lost.

**Cause:** c689fd7a sets the mode of `journal/` at each start, and as root the owner of every file. Their times of change then look like those that `cp -a` or [`rsync`](bug-a_mirrored_backup_from_before_the_upgrade_loses_no_round.md) leaves.

**Fix:** Times of birth don't change so. Every run replaces `control/journal_stamp`, from a heartbeat after it starts. A journal without a mark is the original if the two directories, the last segment and that note were born in this order, and the note was written at its birth and no later than the segment, give or take 2 s. A later run, or putting its note back, gives a later birth. A copy makes one directory's files after the other's. In any other case the old signs hold.

**Wrong guess:** That only the directory had changed. The first fix asked for the note's time of change, and the script still failed.

**Not chosen:** Asking whether `models/` changed in the same instant, as it does in a failed start: it may in a restore too. Or the note's birth alone, which passes hard links, and `cp -r` followed by `chown`.

**Tests:** The script, and `CopyMarks.TellAnEarlierReleasesFailedStartFromEveryRestore`. The scripts of earlier releases' backups still pass.

**Cost:** None measured. After a failed start a node still waits for absent replicas, or for `recover`, if its journal is of 0.2.0, which wrote no note, or its file system keeps no births, or it has been idle since its last segment's file was made. `tests/bugs/open/a_failed_start_of_the_second_release_makes_no_journal_a_copy.py` shows the first. Without a note, its journal looks just like one that was restored in place.
