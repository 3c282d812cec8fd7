# A job that lost power in its first second waited for wall clocks that were behind

**Found by:** the test of that name, which failed once in CI.

**How it showed, and why:** After a power loss, a run's start goes by the wall clocks, but is no later than its saved progress
allows. With no progress saved yet, clocks that had gone back a day put the start a day ahead. The cause is from reading the code.

**Fix:** A run that is running starts at most the lead's head start after a generator first hears of it.

**Test:** `RunClock.ThatNobodySawStartIsNotPutOffByWallClocksThatAreBehind`, seen failing without the fix.

**Cost:** None. `RunClock.GoesByMostWallClocksAfterAPowerLoss` expected a start an hour ahead, which was this bug. It now expects the latest
possible one. Nobody else has checked that change.
