# Smaller jobs passed a waiting job without clocks

**Found by:** a model that wrote none of the code, testing the fixes to jobs.

**How it showed, and why:** A job of streams without clocks was left out of the queue while the nodes lacked room for it, so later ones kept that room taken.

**Fix:** All runs stand in one order. Once one waits, no later one takes what it waits for.

**Test:** `Queue.ARunWithoutClocksThatWaitsForRoomIsPassedOnlyByThoseThatNeedNone`.

**Cost:** None known.
