# After Ctrl-C, `outcome` gave an earlier block's bit

**Found by:** a model that wrote none of the code, testing devices.

**How it showed, and why:** C++ took the block, and Python then noted it as its observables' latest. Ctrl-C fell between the two. `set_noise` kept the program in use in the same way.

**Fix:** Both now live in C++, and change in the step that takes the block or the noise. See [the design](../../decisions/device-state.md).

**Test:** `test_ctrl_c_anywhere_in_an_append_gives_no_earlier_blocks_outcome`, which interrupts at every line in turn, in `tests/devices/test_device_reopening.py`, seen failing without the fix.

**Cost:** In a shot that has failed, `outcome` raises only once the block's first round is read. Until then it gives `None`.
