# A forkserver worker lost what it had opened on import

**Found by:** a model that wrote none of the code, testing the connectors.

**How it showed, and why:** While a worker imports its modules, `parent_process()` is still `None`. So the save went to `atexit`,
which such a worker never runs, and it exited 0 with shots unsaved.

**Fix:** A process that is importing as a worker also registers its finalizer once it starts.

**Test:** `tests/client/test_python_clients.py`: `test_a_worker_waits_for_a_slow_node_however_it_ends`.

**Cost:** None known.
