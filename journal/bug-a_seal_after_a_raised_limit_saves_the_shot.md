# `seal` just after a limit is raised still drops the shot: not fixed

**Found by:** a model that wrote none of the code, testing the fixes to the clients.

**How it showed, and why:** A producer that was told that its shot can't fit goes by the nodes' last refusal, which stays until
they next answer. So a `seal` in that moment drops the unacknowledged rounds, as the error said it would, and `close` raises the
old error.

**Fix:** None yet, for lack of time.

**Test:** `tests/bugs/open/a_seal_after_a_raised_limit_saves_the_shot.py`.

**Cost:** None.

**Left open:** The writer could count refusals, and `seal` and `close` believe only one that answers a probe sent after they were
called.
