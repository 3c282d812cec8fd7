# A polled seal never ended

**Found by:** a model that wrote none of the code, testing the streaming clients.

**How it showed, and why:** Each call of `seal` asked the client's thread for a new seal, so one with a timeout of 0 succeeded only if that thread answered before the next line.

**Fix:** A call asks for none if one is under way, or if all is saved and no shot is.

**Test:** `test_a_seal_that_is_saved_needs_no_wait`, seen failing without the fix.

**Cost:** None.
