# An earlier release's backup passed for the original, if it came back without its times

**Found by:** its authors, as what [the first fix](bug-a_copy_from_before_the_upgrade_loses_no_round.md) left open.

**How it showed, and why:** Such a backup has no mark, and `cp -r` leaves each segment's two times equal. The stream went on from shot 10 of 20.

**Wrong guess:** That this is [a whole disk that went back](../recovery/bug-old_disks_resume_unnoticed.md#a-whole-disk-that-is-rolled-back). That proof needs equal bits, and the files' times differ.

**Fix:** Stamps are a heartbeat apart, so a segment says how long it took to write. Without a mark, a last segment that was written in under half of that time since its birth is a copy.

**Not chosen:** Taking every unmarked journal for a copy. Two intact nodes of three could then not be upgraded without `recover`.

**Test:** The script.

**Cost:** A clock that was set far back during an earlier release's last run can make its upgraded node wait for absent replicas.

**Left open:** 0.1.0 wrote no stamps, some file systems keep no birth times, and a copy of a short or busy run may be as slow as the original.
A copy that root owns also counts the time until the node starts, since the node then changes its owner. Those still act as a disk that is rolled back, unless the operator marks them with [`seamgrid restore`](../../decisions/founding.md#drills).
