# A device's `close` dropped another thread's rounds, and polling it never ended

**Found by:** a model that wrote none of the code, testing [the fix for held rounds](../limits/bug-a_raised_limit_lets_a_worker_close_with_all_its_rounds.md), which caused both. No release had them.

**How they showed:** In 29 of 1,800 closes beside an appending C++ thread, rounds that were taken were never corrected. After a refusal, `close(timeout=0)` of a worker's device timed out for good.

**Cause:** That fix asked the nodes a second time in the middle of a seal, with the writer's lock released before the device counted as closed. Each retry spent its one answer on the first question.

**Fix:** The second question is gone. A seal waits for the nodes to save or refuse the rounds that it added, which it needs no answer for.

**Tests:** `DeviceTest.ClosingKeepsEveryRoundThatAnotherThreadAppended`, which failed 10 times of 10 without the fix, and `tests/bugs/fixed/a_refused_workers_device_closes_by_polling.py`, with 120 s for its finder's 30, which failed too.

**Cost:** none.

**That fix had a bug too,** which another such model found. It stopped waiting at any refusal. With a node of three down, the first refusal isn't yet hopeless, so 20 of 40 seals raised the error again, and only a second one dropped the rounds.
A seal now waits until its rounds are saved or hopeless, as a producer's does. The test is `tests/bugs/fixed/a_refused_workers_device_seals_while_a_node_is_down.py`, with 12 trials for its finder's 40.
