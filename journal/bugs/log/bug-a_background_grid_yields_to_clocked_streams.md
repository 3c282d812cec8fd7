# A background grid held up streams with a clock

**Found by:** a model that wrote none of the code, testing the units.

**How it showed, and why:** A requested grid runs on the prompt workers, however long its boxes. The first fix took a background
window off its grid if its boxes were *expected* to take over 25 ms, and a small shot still waited for up to 6 s. A stream's first
windows have only a guess for their cost, which is that of one unit's kernel: about 5 ms a box for the script's shots, where settling alone
takes a second or more. Nor did a lender know that a borrower's boxes were background work.

**Fix:** No estimate is trusted. Once work with a clock has waited 25 ms for a prompt worker, every background grid on those units is
cancelled, a borrower's too, and its window goes to one unit's bulk worker. A box also hears of that within its long steps.

**Test:** `SchedulerTest.ALongBackgroundGridMakesWayForAClock`, `ABackgroundGridThatLookedShortMakesWayForAClockToo` and
`LenderTest.TakesUnitsBackFromABackgroundGridWhenAClockWaits`.

**Cost:** Beside streams with a clock, such a window is decoded on one unit, with the same result. An order has one more field. A lender of
0.2.0 ignores it.
