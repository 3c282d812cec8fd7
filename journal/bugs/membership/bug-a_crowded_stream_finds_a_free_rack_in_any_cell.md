# A stream stayed crowded while only a distant cell had a machine in a free rack

**Found by:** its authors, who [left it open](../../decisions/racks.md).

**Why:** A replica watched only its own cell and the four that stand in for it.

**Fix:** While those can't spread a stream fully, it also watches the further nodes that would, one lively one at a time.

**Test:** `ReplacerTest.FindsTheOneLivelyMachineOfAFreeRackInAnyCell`.

**Cost:** While a whole rack is away, the nodes with crowded streams send heartbeats to all its machines. A rack's last machine may get a copy of every stream.
