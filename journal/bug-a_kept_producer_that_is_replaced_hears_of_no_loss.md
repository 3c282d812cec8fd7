# A replaced producer is told of a loss that never was: not fixed

**Found by:** a model that wrote none of the code, testing [the leap of generations](bug-a_dropped_history_fences_no_live_client.md), which causes it.

**How it shows:** A producer of the kept history stays idle through `recover`, and another then opens the stream. It is rightly stopped, but for lost rounds and not for a newer producer.

**Cause, as read:** It never learned of its own leap, so it looks like the dropped history's. No fix has been tried. Replicas would have to remember who leapt.

**Test:** `tests/bugs/open/a_kept_producer_that_is_replaced_hears_of_no_loss.py`.
