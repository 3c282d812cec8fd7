# Borrowed grids could wait for each other

**Found by:** a model that wrote none of the code, reading the units' code. Its script showed waits of 5 s for another stream, but not
that all units slept.

**How it showed, and why:** A grid's boxes hold their units until all have run. Two nodes that each started a grid, and queued its other
boxes behind the other's, waited until a timeout, and could meet again at the retry.

**Fix:** A lender declines boxes while a grid of any other pool, its own included, has boxes both there and elsewhere. One pool's grids are in the same
order in every queue. So a grid only ever waits for one that started earlier, and there is no cycle. Declined windows are retried oldest first,
since nothing later can be delivered without them.

**Test:** `LenderTest.QueuesNoBoxesBehindItsOwnGridThatSpansMachines`, `QueuesNoBoxesBehindAnotherBorrowers` and
`SchedulerTest.DeclinedGridsAreRetriedOldestFirst`.

**Cost:** Nodes that borrow the same units take turns, with 100 ms of rest after each decline. One that gets no turn for ten seconds decodes on
single units, with the same result.
