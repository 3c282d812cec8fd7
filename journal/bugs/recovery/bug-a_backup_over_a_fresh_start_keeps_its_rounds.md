# A backup that was unpacked over a fresh start lost its rounds

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed:** Nodes had started on empty disks before their backup was unpacked there. The restored stream had none of its 100 shots, and nothing said so.

**Cause:** Both journals counted their frames from 1. Where the fresh one's segment had the lower number, its frames stood in for the backup's first.

**Fix:** Frames' numbers never fall from one segment to the next. A node that finds otherwise changes nothing, and says to empty the directory and put the backup back again.

**Wrong guess:** That they never did in one journal. The cluster's simulator had a sound one refused, in 2 of 2,000 seeds. A trailer's copy that ended a block was read as a second instance of its frame, which replay had always skipped. It is now left out.

**Tests:** `JournalTest.RefusesTheFilesOfTwoJournalsAndRemovesNone` and `JournalFormat.TakesNoCopyOfATrailerForAFrameWhereverItEnds`.

**Cost:** None.
