# On glibc before 2.30, a clock that was set back paused the wheel's nodes: fixed in part

**Found by:** the authors, who listed it as a limit.

**How it showed, and why:** Those versions lack the two waits that go by the steady clock. The wheel's stand-ins turned each deadline into the wall clock's, so a wait grew by any step back.

**Fix:** The semaphore's stand-in, on which the loops rest, polls by the steady clock.

**Test:** `test_a_clock_that_is_set_back_pauses_no_loop`, on this machine's glibc with its own waits hidden.

**Cost:** On those versions a resting loop wakes up every 20 µs, plus the timer's slack.

**Left open:** Conditions, on which the catalog's threads rest. Setting glibc's private flag for a monotonic condition passed the same test, but we won't write to a library's private fields.
A class of our own, made with `pthread_condattr_setclock`, would do in place of the six timed conditions. `tests/bugs/open/a_clock_set_back_pauses_no_node_on_old_glibc.py` shows it.
