# In a worker, a device's `seal` ignored its timeout

**Found by:** a model that wrote none of the code, testing devices while their cluster was away.

**How it showed, and why:** `seal(timeout=1)` never returned. A worker waits until each call is saved, and that wait had no timeout.

**Fix:** It gets what is left of the seal's. That costs nothing.

**Test:** the script of this name, in `tests/bugs/fixed`, with 120 s for its finder's 30. It failed without the fix.
