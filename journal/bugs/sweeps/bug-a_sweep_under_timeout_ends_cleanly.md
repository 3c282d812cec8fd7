# `timeout` counted as two requests to stop

**Found by:** a model that wrote none of the code, testing sweeps and their analysis.

**How it showed:** 5 of 16 sweeps under `timeout` failed and left their streams.

**Cause:** `timeout` signals the process and then its group, and each signal was counted.

**Fix:** Signals that processes send within a second of a counted one are not counted. Each Ctrl-C is.

**Test:** `test_signals_that_come_together_are_one_request`.

**Cost:** A script must wait a second before the `kill` that skips the wait.
