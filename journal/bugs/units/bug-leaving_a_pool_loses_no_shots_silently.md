# Leaving a pool lost its workers' last shots

**Found by:** a model that wrote none of the code, testing the connectors.

**How it showed, and why:** Leaving `with Pool(...)` ends the workers by SIGTERM, which skipped the save. The script exited 0
without a word.

**Fix:** In a `multiprocessing` worker that leaves SIGTERM at its default, a thread of the library saves the streams and then lets
the signal take effect. A handler in Python would not run while the worker is in a long call.

**Test:** `tests/client/test_python_clients.py`: `test_a_worker_waits_for_a_slow_node_however_it_ends`.

**Cost:** Terminating such a worker waits for its rounds, and for 10 s if they make no progress.
