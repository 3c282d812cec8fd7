# At exit, a stream that was being saved got no wait

**Found by:** a model that wrote none of the code, testing the streaming clients.

**How it showed, and why:** After a neighbour's wait had timed out, or a second after Ctrl-C, a healthy stream was dropped with 392,000 or 217,000 of its 600,000 shots saved.
The half second that later waits share ran from the moment of giving up, so it was over before they began.

**Fix:** `Patience` holds that policy. After Ctrl-C the half second starts with the first wait. A stream that has saved anything during the shared wait gets its usual 10 s from then.

**Test:** `Patience.*`, and `test_a_stream_that_makes_progress_is_saved_though_its_neighbour_is_stuck`, seen failing without the fix.

**Cost:** None.
