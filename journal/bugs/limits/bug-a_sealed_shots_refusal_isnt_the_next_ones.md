# The shot after a sealed one was told that it couldn't fit

**Found by:** a failure of the new test of [a device's seal](../devices/bug-a_device_can_seal_a_shot_that_has_no_room.md).

**How it showed, and why:** A replica's answer to the seal still said that no reading could make room, and the writer kept that word. So the next shot's first batch raised the same error at once.

**Fix:** A seal that drops rounds asks the replicas again.

**Test:** `test_a_sealed_shots_refusal_isnt_the_next_ones`, seen failing without the fix.

**Cost:** None.
