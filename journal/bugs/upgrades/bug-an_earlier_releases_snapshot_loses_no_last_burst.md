# A snapshot that was put back in place passed for the original

**Found by:** a model that wrote none of the code, testing [a fix for failed starts](../recovery/bug-a_failed_start_makes_no_journal_a_copy.md).

**How it showed:** An idle node of c689fd7a was copied. Later a burst was acknowledged, and two nodes of three crashed at once. After `cp -aT` of the copy and the upgrade, the stream went on from shot 10 of 20.

**Cause:** That fix trusted a journal whose `control/journal_stamp` had never been replaced. But the note lags the journal by up to half a second, and a copy in place keeps every file's birth. We had seen that gap, and wrongly thought that the snapshot had to lie within it.

**Fix:** That fix is undone. No release had it.

**Test:** The script.

**Cost:** After a failed start of an earlier release, the upgraded node waits for absent replicas again.
