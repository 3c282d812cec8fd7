# A worker with a native handler of SIGTERM isn't saved

**Found by:** a model that wrote none of the code, testing the clients.

**How it shows, and why:** `faulthandler.register(SIGTERM, chain=True)` before a worker's first opening prints the stacks and then takes the default action. We replace no handler of the
program's own, so leaving the pool ends the worker before its unacknowledged shots are saved, with no message.

**Fix:** [Nothing is left to save at exit](../../decisions/worker-exit.md). Taking the signal first and passing it on would delay every native library's handler, and call it from another thread, whether or not it ends the process.

**Test:** The case `feed_under_faulthandler` in `tests/client/test_python_clients.py`.
