# A unit that stopped as it started froze its node

**Found by:** a model that wrote none of the code, testing the units.

**How it showed, and why:** `spawn` uses `vfork`, which waits until the child runs its program. A unit that was stopped before that
held the node's loop for as long as it stayed stopped. The same held for a generator and for etcd.

**Fix:** While `spawn` waits, a second thread continues the new child every 5 ms. A unit that stops a moment later is
[replaced like any other](../membership/bug-a_stopped_unit_with_only_bulk_work_is_replaced.md).

**Test:** `Spawn.ReturnsThoughTheChildIsStoppedBeforeItRunsItsProgram`.

**Cost:** A thread for the length of each start. A stop in that instant is undone.

**What lost:** Starting units on another thread frees the loop, but isn't enough. Until it runs its program, the child has a copy of
every socket and of the directory's lock, so a stopped one would still keep connections from closing and the node from restarting.
`fork` would copy a busy node's page tables. The loop still waits for an ordinary start, and would for a child that a debugger holds.
