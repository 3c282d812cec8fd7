# `recover` dropped an extension's fuller estimate

**Found by:** a model that wrote none of the code, testing the fixes to jobs. No release had it.

**How it showed:** A result of 13,791 runs of splitting lost to a running copy with 8,468.

**Cause:** A node's count of such runs already has the earlier runs', and they were added again.

**Fix:** They count once.

**Test:** `JobMemory.CountsAnEarlierRunsSplittingOnce`.
