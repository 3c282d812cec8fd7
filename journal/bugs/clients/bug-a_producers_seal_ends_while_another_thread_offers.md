# A C++ producer's `close` never ended while another thread offered

**Found by:** a model that wrote none of the code, testing [the fix to `flush`](bug-a_flush_ends_while_another_thread_appends.md). 0.3.0 has it too.

**How it showed, and why:** `close(30s)` at round 75 timed out with 123,415 rounds saved. A seal must come after all that was taken, and nothing kept offers out while it waited.

**Fix:** Offers are refused while a call of `seal` or `close` is under way, as they already were until its acknowledgement.

**Test:** `Closing.WaitsForNothingThatAnotherThreadOffersLater`, which failed without the fix.

**Cost:** One atomic load for each offer. **Limit:** Between polls with a short timeout, offers are still taken.
