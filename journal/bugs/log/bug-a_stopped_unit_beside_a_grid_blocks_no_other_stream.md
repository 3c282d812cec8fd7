# Beside a requested grid, one stopped unit or node stalled other streams

**Found by:** a model that wrote none of the code, testing the units, and another testing decoding.

**How it showed, and why:** Hundreds of grids were queued, and each held the healthy units until its own timeout. A lender kept a
paused borrower's boxes for ever. A paused lender was used again at each retry, with a timeout that declines had doubled. The ten
seconds after which a grid gives up began again with each offer. `a_paused_node_and_a_borrowed_grid_stall_nobody` and
`a_requested_grid_falls_back_to_one_unit` show the last three.

**Fix:** When a requested grid stalls, those that are queued are withdrawn. A lender cancels a silent borrower's boxes, and a
borrower uses no lender that has yet to answer a cancellation. Only attempts that ran double the timeout. The ten seconds end only
when a grid gives a result.

**Test:** `SchedulerTest.GridsThatAreQueuedBehindAStoppedUnitHoldUpNobody`, `AGridThatAlwaysStallsOnALenderEndsOnOneUnit` and
`BusyLender`. The simulated units now withdraw cancelled boxes from their queue, as the real ones do.

**Cost:** A borrowed box that takes over a second longer than twice its estimate sends its window to one unit.
