# A device couldn't seal the shot that its error told it to

**Found by:** a model that wrote none of the code, checking a record of clients under faults.

**How it showed, and why:** A device sent its seal as one more batch, behind the rounds that had no room, and got the same error.

**Fix:** After that error, `seal` goes through the producer, which drops what isn't saved. The outbox then starts again from the stream's end, by the code that opening uses.
Handing a batch over no longer throws that error, since a device swallows errors there, and a seal may drop rounds only once the user was told. A `close` that throws leaves the device open.

**Test:** `test_a_device_can_seal_a_shot_that_has_no_room_and_go_on` in `tests/devices/test_device_reopening.py`, seen failing without the fix.

**Cost:** Such a seal waits for the nodes, so `seal` takes a timeout.
