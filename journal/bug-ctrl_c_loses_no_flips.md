# Ctrl-C in `append_measurements` lost the flips of shots that it had taken

**Found by:** a model that wrote none of the code, reading the clients.

**How it showed, and why:** The call waits after taking its shots: for room, or in a worker until they are saved. Ctrl-C ended that wait, so `position` had moved and the caller had no flips. Going on from `position` left all later flips beside the wrong shots.

**Fix:** The wait still ends, but the call returns, and the handler's exception is raised when Python next looks for signals. The flips are unpacked first, and nothing after the taking looks for signals.
Raising the signal again would have run the user's handler twice.

**Test:** `test_ctrl_c_loses_no_flips_of_measurements_that_were_taken`.

**Cost:** None. A caller that passes the flips through another call before keeping them can still be interrupted there.
