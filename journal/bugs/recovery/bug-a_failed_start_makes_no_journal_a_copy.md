# A failed start of an earlier release makes a journal pass for a copy: not fixed

**Found by:** a model that wrote none of the code, testing the fixes to restores.

**How it shows:** Three nodes are killed, and one's start under c689fd7a fails on a busy port. It and one other then start under this release, and wait for the third or for `recover`. Nothing is lost. 0.2.0 does the same.

**Cause:** That start sets the mode of `journal/`, and as root the owner of every file. Their times of change then look like those that `cp -a` or [`rsync`](../upgrades/bug-a_mirrored_backup_from_before_the_upgrade_loses_no_round.md) leaves.

**Wrong guess:** That only the directory had changed. The first try also asked for a change to `control/journal_stamp`, and the script still failed.

**What failed:** Going by times of birth, which such a start leaves alone. Every run replaces `control/journal_stamp`, so a journal passed for the original if that note was born while its last segment was written.
The script passed, and nine ways of restoring still showed. But [it lost rounds](../upgrades/bug-an_earlier_releases_snapshot_loses_no_last_burst.md), and was undone.

**Why it stays:** Take that snapshot, put back in place, and then a failed start as root. Every file has the contents, birth and time of modification that it had at the snapshot, and a time of change from that start.
So has a node that was killed at the moment of the snapshot, and then failed to start. The first must wait or lose acknowledged rounds, so the second waits too.

**Test:** The script, which is expected to fail.
