# A worker that puts back SIGTERM's default loses shots: not fixed

**Found by:** a model that wrote none of the code, testing clients and results.

**How it showed, and why:** A pool's task sets a handler, opens a producer, appends, and puts back the default action. Leaving the
pool then ends the worker at once, with its unacknowledged shots.

**Fix:** None. [Putting our handler back on each append](bug-a_workers_last_finalizer_loses_no_shots.md) cures the other orders.
Here none of the library's calls runs between the change and the signal, and a thread that polls would only race with it.

**Test:** `tests/bugs/open/a_worker_saves_though_it_puts_back_a_handler.py`.

**Cost:** None.
