# A device stayed closed after a polled `close` fails

A model that wrote none of the code found it, testing seals at a user's limit.

**How it shows.** A worker polls `close(timeout=0)` until it says that the shot can't be finished. `seal` then works, but in 6 of 20 tries appends say that the device is closed, though its stream isn't. Nothing saved is lost.

**Cause,** by reading: a poll that times out leaves the device marked as closed, and the one that throws restores that mark.

**Fix.** Any `close` that raises `Error` leaves the device open. One that only timed out is still under way, so that another thread's measurements can't start a new shot between two polls.

**Test:** `test_a_close_that_timed_out_and_then_fails_leaves_the_run_open`, which pauses the node and so needs no race, and the script of this name in `tests/bugs/timed/fixed`.
