# A terminated worker went on appending while it saved

**Found by:** a model that wrote none of the code, testing the clients.

**How it showed, and why:** With a node paused for 2 s, a busy worker of a pool lost 294,000 to 674,000 shots whose appends had returned, and said nothing.
The saving thread waited for what was taken when SIGTERM came, while the other threads took more.

**Fix:** An append or a `confirm` that ends after the saving has begun doesn't return. It looks after taking, so each call that returns is among what is saved.

**Test:** `test_a_terminated_worker_saves_every_append_that_returned`, seen failing without the fix. The finder's script passed five times of five, and so did its control, once.

**Cost:** One atomic load for each call.
