# A unit that stops as it starts freezes its node

**Found by:** a model that wrote none of the code, testing the units.

**How it showed, and why:** `spawn` uses `vfork` on the node's loop, which waits until the child runs its program. A unit that
stopped a moment later was never replaced.

**Fix:** Only the second is fixed: see [stopped units](bug-a_stopped_unit_with_only_bulk_work_is_replaced.md).

**Test:** Its script, which is expected to fail.

**Cost:** None known.

**Left open:** The `vfork`. `fork` would copy a busy node's page tables at each restart of a unit, and make it fault on every
page. Another thread would have to live as long as the unit, whose death signal is tied to it. A `clone` that shares memory
without waiting would share `errno` too. None was tried.
