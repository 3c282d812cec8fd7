# A producer that a worker's finalizer opened wasn't saved

**Found by:** a model that wrote none of the code, testing the fixes to clients.

**How it showed, and why:** A worker's first producer registers the finalizer that saves it. Python runs none that is registered
while finalizers run, and then calls `os._exit`, so unacknowledged shots were lost. So were those of a finalizer that appended and called `sys.exit`.
And the thread that saved after the others hung a worker whose own finalizer joined all threads.

**Fix:** In a worker that has opened a stream, `os._exit` is wrapped, and saves first if the worker's finalizers have begun. That call follows all
finalizers and threads in every Python, so it also replaces the thread that saved after the others. Called earlier, it still ends the worker at once.

**Test:** `test_a_worker_waits_for_a_slow_node_however_it_ends`. Its forked cases of `open_in_a_finalizer` and `feed_in_a_finalizer_that_exits` fail without the fix.
It passes on Python 3.11, 3.13 and 3.14. `test_a_worker_ends_though_a_finalizer_joins_its_threads` also fails without the fix.

**Cost:** A finalizer's own `os._exit` now waits for the cluster, and gives up after 10 s without progress.

**What lost:** A thread that waits for the main one. From 3.13 on, Python waits for no thread after the finalizers.
