# Ctrl-C in `append_measurements` lost the flips of shots that it had taken

**Found by:** a model that wrote none of the code, reading the clients.

**How it showed, and why:** The call waits after taking its shots: for room, or in a worker until they are saved. Ctrl-C ended that wait, so `position` had moved and the caller had no flips. Going on from `position` left all later flips beside the wrong shots.

**Fix:** The producer keeps the flips before it takes their shots, and `flips_from(shot)` gives those that the caller lacks, wherever Ctrl-C struck.

**What failed:** The first fix returned the flips, and raised the exception when Python next looked for signals. A model that wrote none of the code showed that it then escaped the caller's `try`.
Not waiting at all would leave a large call to the 10 s of an exit, and a worker must wait.

**Test:** `test_ctrl_c_loses_no_flips_of_measurements_that_were_taken`.

**Cost:** The last call's flips stay in memory.
