# On Python 3.13, a worker lost its last shots

**Found by:** a model that wrote none of the code, testing the clients. [An earlier fix](bug-a_workers_thread_loses_no_shots_silently.md) caused it.

**How it showed, and why:** A `multiprocessing` worker that ended with an open producer exited 0 with up to all of its shots unsaved. Python 3.13 waits
for a worker's threads first, and runs its finalizers after. The main thread then counts as ended, so the finalizer left the saving to a new thread, which nobody awaited.

**Fix:** A finalizer on a main thread that counts as ended saves at once.

**Test:** `tests/client/test_python_clients.py`: `test_a_worker_waits_for_a_slow_node_however_it_ends`, whose last case has that order on any Python.
The finder's script passes on 3.13.0 and 3.14.8.

**Cost:** None known.
