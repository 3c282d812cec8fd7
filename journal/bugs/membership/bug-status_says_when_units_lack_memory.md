# A window that no unit had memory for stalled while `status` said `serving`

**Found by:** a model that wrote none of the code, testing the clients, with all nodes under `ulimit -d`.

**How it showed, and why:** A unit that runs out of memory counts as killed, which is no window's fault, so it is retried for ever. Only crashes and failed starts
showed in `status`.

**Fix:** From the eighth death on one window, until that is decoded or dropped, the node is `failing` and says why.

**Test:** `SchedulerTest.NeverFailsAWindowWhoseUnitsAreKilledButSlowsItsAttempts`.

**Cost:** None known. The window is still retried, since memory may come free, so its consumer's `read` [times out](../units/bug-a_read_that_times_out_names_the_units_trouble.md).
