# A worker's thread lost its last shots

**Found by:** a model that wrote none of the code, testing the clients.

**How it showed, and why:** A `multiprocessing` worker that appended from a thread exited 0 with shots unsaved. Python runs a
worker's finalizers before it waits for its threads, and then calls `os._exit`.

**Fix:** If other threads are alive, the finalizer starts one more, which waits for them and then saves. A stream that is first
opened after the finalizers does the same. Joining in the finalizer would hang beside an executor, whose threads are told to end
only later. [Saving just before `os._exit`](bug-a_worker_saves_what_its_finalizer_opens.md) has since replaced that thread.

**Test:** `tests/client/test_python_clients.py`: `test_a_worker_saves_what_its_thread_appends_after_its_run`.

**Cost:** None known.
