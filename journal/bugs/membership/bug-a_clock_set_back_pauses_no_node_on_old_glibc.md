# On glibc before 2.30, a clock that was set back paused the wheel's nodes

**Found by:** the authors, who listed it as a limit.

**How it showed, and why:** Those versions lack the two waits that go by the steady clock. The wheel's stand-ins turned each deadline into the wall clock's, so a wait grew by any step back.

**Fix:** Both stand-ins poll by the steady clock. A condition's wakes its caller each millisecond, as POSIX allows.

**What failed:** Setting glibc's private flag for a monotonic condition worked, but we won't write to a library's private fields. A class of our own would miss the waits in libraries' headers, and wasn't built.

**Tests:** `test_a_clock_that_is_set_back_pauses_no_loop` and `tests/bugs/fixed/a_clock_set_back_pauses_no_node_on_old_glibc.py`, on this machine's glibc with its own waits hidden.
The second's program called the wait only once. It now repeats it as every caller must, also needs a signal to arrive, and still fails on the old stand-in.

**Cost:** On those versions a resting loop wakes up every 20 µs, plus the timer's slack, and a thread in a timed wait every millisecond. That one hears of a signal up to a millisecond late. Neither was measured on an old glibc.
