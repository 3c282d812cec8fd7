# `set_noise` ignored Ctrl-C in an outage

**Found by:** a model that wrote none of the code, testing devices.

**How it showed, and why:** Its binding held the GIL while it waited for the cluster, so no signal was handled and no other thread ran.

**Fix:** It releases the GIL. A second caller that waits for the first can be interrupted too.

**Test:** `test_another_threads_signal_ends_set_noise_in_an_outage`, seen failing without the fix.

**Cost:** None.
