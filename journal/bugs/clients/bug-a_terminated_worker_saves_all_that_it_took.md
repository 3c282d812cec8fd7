# A terminated worker went on appending while it saved

**Found by:** a model that wrote none of the code, testing the clients.

**How it showed, and why:** With a node paused for 2 s, a busy worker of a pool lost 294,000 to 674,000 shots whose appends had returned, and said nothing.
The saving thread waited for what was taken when SIGTERM came, while the other threads took more.

**Fix:** An append that ends after the saving has begun doesn't return. It looks after taking, so each call that returns is among what is saved.

**Test:** `test_a_terminated_worker_saves_every_append_that_returned`, seen failing without the fix. The finder's script passed five times of five, and so did its control, once.

**What failed:** Halting `confirm` too, and with the GIL held. A model that wrote none of the code, testing this fix, found that a worker which reads its own stream then made no room for what it
had taken, and lost it. `test_a_terminated_worker_still_makes_room_by_reading` shows that.

**Cost:** One atomic load for each append. A thread that appends again before it reads can't make room either, and the saving then says what it lost. A `confirm` after the signal may not be saved.
