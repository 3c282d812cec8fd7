# Two recoveries gave out one id twice

**Found by:** a model that wrote none of the code, testing the promises with a recorded history.

**How it showed, and why:** A recovery's first revision depended only on the copies.

**Fix:** It also grows by 16 transactions for each second since 2027, unless the clock is earlier or absurdly late.

**Test:** `Rebuild.StartsHigherTheLaterItIsAndSurvivesAWrongClock`.

**Cost:** None known.

**Left open:** Ids can still meet if the first history averaged over 16 changes a second until the second recovery, or the clock
is wrong. Tokens tell such streams apart.
