# After a seal, the next shot's corrections waited

**Found by:** a model that wrote none of the code, testing devices.

**How it showed, and why:** The outbox kept the end of the shot's next window, and a seal didn't reset it. So the next shot sent no window until it was as long as the sealed one.

**Fix:** That copy is gone. Whether a round ends a window follows from its number.

**Test:** `test_a_device_that_is_reopened_after_every_call_answers_as_before` in `tests/devices/test_device_reopening.py`, seen failing without the fix. It also showed that `acknowledged` stayed in a shot whose seal added no round, which is fixed too.

**Cost:** A division for each round. Not measured.
