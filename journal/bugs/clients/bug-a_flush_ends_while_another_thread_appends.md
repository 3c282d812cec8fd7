# `flush` never returned while another thread appended

**Found by:** a model that wrote none of the code, testing devices on a disk that syncs in 8 ms. 0.3.0 has it too.

**How it showed, and why:** A device's reading thread confirmed and flushed while another appended a shot each millisecond. `flush` waited until nothing was in flight, which was never. A consumer's `flush` had the same moving goal.

**Fix:** Both wait for what had been taken, sealed or confirmed when they were called.

**Test:** the script of this name, in `tests/bugs/fixed`, with 120 s for its finder's 10. It failed without the fix. It shows only the producer's half.

**Cost:** One more lock for each `flush`.
