# A replaced producer was told of a loss that never was

**Found by:** a model that wrote none of the code, testing [the leap of generations](../recovery/bug-a_dropped_history_fences_no_live_client.md), which causes it.

**How it shows:** A producer of the kept history stays idle through `recover`, and another then opens the stream. It is rightly stopped, but for lost rounds and not for a newer producer.

**Cause:** It never learned of its own leap, so it looked like the dropped history's.

**Fix:** A replica remembers the owners that it made leap, and fences those as usual. One such answer is enough, while disowning takes a quorum.

**Test:** `tests/bugs/fixed/a_kept_producer_that_is_replaced_hears_of_no_loss.py`.

**Cost:** A list is appended to a stream's saved state, with one integer for each leap.
