# A `chmod` on one node excused another's old copy

**Found by:** a model that wrote none of the code, testing [copies that are known by their times](bug-a_snapshot_that_is_copied_over_the_data_loses_no_round.md).

**How it showed, and why:** After `chmod -R`, an intact node counted as a copy. With one true copy that made a restored majority, which resumed from shot 10 of 20. We had guessed that a false alarm could only cost a wait.

**Fix:** Any change makes a replica wait, but only files that were also born later count towards that majority.

**Tests:** `Misgivings.AMoveToANewDiskExcusesNoCopy` and `CopyMarks.AreNotSureOfFilesThatWereOnlyTouched`.

**Cost:** A majority that is put back in place, or on a file system without birth times, waits for the other nodes or for `recover`.

**Later:** That fix [went with the rule that it served](bug-a_move_to_a_new_disk_excuses_no_other_nodes_old_copy.md). Any number of copies now wait for the rest, or for `recover`.
