# A producer that a worker's finalizer opens isn't saved: not fixed

**Found by:** a model that wrote none of the code, testing the fixes to clients.

**How it showed, and why:** A worker's first producer registers the finalizer that saves it. Python runs none that is registered
while finalizers run, and then calls `os._exit`, so unacknowledged shots are lost.

**Fix:** None was tried, for lack of time. A thread that waits for the main one would work up to Python 3.12. Later ones wait for
no thread after the finalizers, so each append would have to flush.

**Test:** `tests/bugs/open/a_worker_saves_what_its_finalizer_opens.py`.

**Cost:** None.
