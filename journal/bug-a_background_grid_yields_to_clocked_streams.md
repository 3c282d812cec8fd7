# A background grid holds up streams with a clock

**Found by:** a model that wrote none of the code, testing the units.

**How it showed, and why:** A requested grid always ran on the prompt workers, however long its boxes.

**Fix:** Partial. A background window whose boxes are expected to take over 25 ms gives up its grid when a window with a clock
arrives, and such windows are bulk work until none has for ten seconds.

**Test:** `SchedulerTest.ALongBackgroundGridMakesWayForAClock`. The script still fails, and is expected to.

**Cost:** Beside streams with a clock, such a window is decoded on one unit, with the same result.

**Left open:** On a busy machine the script's worst wait was 1.2 to 1.8 s in four runs, and 5.1 s in one on a far busier one,
against 0.05 s in its control. The cause wasn't traced. A stream's first windows have only a guess for their cost, and a box hears
of its cancellation only between steps. Nor does a lender know that a borrower's boxes are background work.
