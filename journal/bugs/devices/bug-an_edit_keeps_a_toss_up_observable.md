# An edit flipped an observable that is a toss-up

**Found by:** a model that wrote none of the code, testing the clients.

**How it showed, and why:** The compiler flips an observable whose errors without detectors have a chance clearly over a half.
Python's graph, which an edit compiles, took any rounding over a half.

**Fix:** Both have the same margin.

**Test:** `test_an_edit_keeps_an_observable_that_is_a_toss_up`, seen failing without the fix.

**Cost:** None.
