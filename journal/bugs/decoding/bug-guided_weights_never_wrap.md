# Guided weights could wrap in a dense window near the kernel's limit

**Found by:** a model that wrote none of the code, reading the kernel.

**How it showed, and why:** It wasn't shown at full size. A row names its weights by an offset of 32 bits, and a guided half-pass adds 16 bytes for each row
that it weighs and each guide that lowers it. Near 2²⁷ rows, most of them defects, that can pass 2³², and rows would get others' weights.

**Fix:** The kernel checks the count after each weighing, before any is read. Such a window is reported as too large, like one of too many rows. A grid leaves it to one unit.

**Test:** `KernelTest.RefusesAWindowWithMoreGuidedWeightsThanItCanNumber`, with a lower limit.

**Cost:** One comparison in each stride.
