# A stopped unit with only background work was never replaced

**Found by:** a model that wrote none of the code, testing the units.

**How it showed, and why:** Only the prompt queue and the prompt workers were watched. Nor was a unit that stopped before it had
said that it runs, or while it held the only copy of an order.

**Fix:** A unit that has work of any kind, and takes no CPU time for a minute, is killed.

**Test:** `LocalUnits.ReplacesAStoppedUnitThatHasOnlyBulkWorkOrHasYetToStart`.

**Cost:** A pool with work reads its busy units' CPU clocks once a second.
