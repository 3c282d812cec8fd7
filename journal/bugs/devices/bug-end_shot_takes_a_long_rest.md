# `end_shot` took a rest that it could never save

**Found by:** a model that wrote none of the code, testing devices.

**How it showed, and why:** An endless shot's last few rounds must go in one batch. `end_shot` put all of its rounds there, so 70,000 made a batch past the limit, which then blocked the device.

**Fix:** `end_shot` first converts what `append_measurements` would, and only then the last rounds.

**Test:** `test_end_shot_takes_more_than_a_batch_holds` in `tests/devices/test_device_reopening.py`, seen failing without the fix.

**Cost:** None.
