# A worker that put back SIGTERM's default lost shots

**Found by:** a model that wrote none of the code, testing clients and results.

**How it showed, and why:** A pool's task set a handler, opened a producer, appended, and put back the default action. Leaving the
pool then ended the worker at once, with its unacknowledged shots. None of the library's calls runs between the change and the signal.

**Fix:** In a worker that has opened a stream, the function behind `signal.signal` is wrapped, so that asking for SIGTERM's default sets our handler.
Python is given a stand-in that reads as `SIG_DFL`, so there is no moment without a handler.

**Test:** `test_a_worker_waits_for_a_slow_node_however_it_ends`. Its two cases of `feed_under_another_handler` fail without the fix, and
`get_sigterm_while_resetting_it` fails without the stand-in. It passes on Python 3.11, 3.13 and 3.14.

**Cost:** It leans on the module `_signal`. A handler that sets the default and then signals itself now goes on running until the streams are saved.

**Its limit:** Native code that resets SIGTERM after the last append is not seen.

**What lost:** A thread that polls the handler, which would only race with the signal.
