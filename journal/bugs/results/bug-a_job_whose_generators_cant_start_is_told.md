# A job stayed queued, and nothing said that no generator could run

**Found by:** a model that wrote none of the code, testing the clients.

**How it showed, and why:** Under `ulimit -d 330000`, no generator could start its threads. Each ended every second, and only the
nodes' logs said so.

**Fix:** A node whose generator has failed three times in a row gives that as its `problem`, until one has run for 10 s. It stays
`serving`, since its streams are sound, and the job starts once a generator can.

**Test:** `test_status_says_when_a_generator_cannot_run`, seen failing without the fix. The finder's script looks only at the
nodes' states, so it still fails; it passes when it looks for that `problem`.

**Cost:** None.
