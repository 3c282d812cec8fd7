# Root's start now and then made a journal look like a copy, and could hide a real one

**Found by:** CI, in `tests/disks/test_undone_deletions.py`. Under load it showed in 3 of 880 runs of that test or its first half.

**How it showed:** Two nodes of three started on files that were root's and had no sign of a copy. One called its journal a copy, so their stream waited for the third node.

**Cause:** Root gives the files to the node's user in the directory's order, and [renewed a segment's times](bug-a_change_of_owner_makes_no_journal_a_copy.md) as it went.
If the clock ticked before it reached the mark, the mark had changed after the last segment, which is a sign of a copy. If the clock didn't tick, the same step erased that sign from a real copy.

**Fix:** A change of owner leaves the verdict as it was. The segments that show no sign beforehand, by their own times or the mark's, are renewed after every other file has changed. No others are.

**Wrong guesses:** that one replica hadn't yet heard of the stream; that `touch` gives a file two different times (not in 70,000 tries); that the stopping node still wrote. A build that logged the times showed the cause.

**Tests:** `tests/disks/test_handed_over_disks.py`. Each of its two failed 10 times of 10 without the fix. The test that found the bug is unchanged.

**Cost:** A node that wrote nothing after its last start passes for a copy if its files then change owner. Nothing on a round's path.
