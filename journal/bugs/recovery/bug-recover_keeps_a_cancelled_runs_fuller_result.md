# A run that ended `done` displaced a fuller, cancelled end

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** A run was cancelled with 87 million shots. After a restore it ended `done` with 14 million, and the returning node deleted its own result. Two ends were
compared by their state before their shots.

**Fix:** Shots come first, and the state only breaks a tie. The job then shows as cancelled, as it was in the history whose counts it has.

**Test:** `JobMemory.OffersTheFullerEndOfAnyRunHoweverItEndedIfItHoldsItsResult`.

**Cost:** None.
