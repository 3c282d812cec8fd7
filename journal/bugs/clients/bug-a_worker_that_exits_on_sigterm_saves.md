# A worker's own handler of SIGTERM ended its saving

**Found by:** a model that wrote none of the code, testing the clients.

**How it showed, and why:** Leaving a pool sends SIGTERM while its workers' finalizers save. A handler that calls `sys.exit`, perhaps inherited from the parent, ended that wait as Ctrl-C does.
With a node paused for a second, 30 of 37 pools lost unacknowledged shots, and said so on standard error.

**Fix:** In a worker, only Ctrl-C ends the saving of a stream that is dropped, left at exit, or left by `with`. The last was missed at first, and found by a model that wrote none of the code, testing the fix.

**Test:** `test_a_workers_own_handler_of_sigterm_ends_no_saving`, seen failing without the fix. The finder's script passed five times of five, and its control once.

**Cost:** Such a worker ends once it has saved, or after 10 s without progress. A Ctrl-C after its handler has raised doesn't shorten that.
