# A terminated worker that couldn't save never ended

**Found by:** a model that wrote none of the code, testing [the fix](bug-a_worker_that_exits_on_sigterm_saves.md) that caused it.

**How it showed, and why:** A worker's handler called `sys.exit` while it left `with producer` in an outage. After 10 s the saving's own error replaced that exit, the pool caught the error, and `Pool.terminate` hung.

**Fix:** The handler's exception wins, and the saving's error goes to standard error.

**Test:** `test_a_worker_exits_by_its_handler_though_it_cant_save`, seen failing without the fix. The finder's script and its control passed once.

**Cost:** None.
