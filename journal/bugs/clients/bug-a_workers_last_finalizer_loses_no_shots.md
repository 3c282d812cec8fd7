# A worker lost the shots of its own finalizers

**Found by:** a model that wrote none of the code, testing clients and results.

**How it showed, and why:** Streams were saved by a finalizer of priority 0, so nothing saved what later ones appended. Also, a
task that put back "the old" SIGTERM handler removed ours, of which Python knows nothing.

**Fix:** The finalizer runs last, and each append or confirmation puts the handler back if the signal has its default action.

**Test:** Two cases of `test_a_worker_waits_for_a_slow_node_however_it_ends`, seen failing without the fix.

**Cost:** One system call for each append, in workers only.

**Later:** [A handler that is put back after the last append](bug-a_worker_saves_though_it_puts_back_a_handler.md) got a fix of its own.

**What failed:** Saving only last lost the shots when an earlier finalizer exited, as a tester showed. It now saves at priority 0 too. The same test has that case, seen failing.
