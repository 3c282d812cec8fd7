# A background grid held up streams with a clock

**Found by:** a model that wrote none of the code, testing the units.

**How it showed, and why:** A requested grid always ran on the prompt workers, however long its boxes.

**Fix:** A background window whose boxes would take over 25 ms gives up its grid when a window with a clock arrives, and such
windows are bulk work until none has for ten seconds.

**Test:** `SchedulerTest.ALongBackgroundGridMakesWayForAClock`.

**Cost:** Beside streams with a clock, such a window is decoded on one unit, with the same result.

**Left open:** A lender doesn't know that a borrower's boxes are background work.
