# A crash within a long last block left a shot that couldn't end

**Found by:** a model that wrote none of the code, testing devices.

**How it showed, and why:** A batch is cut at 4,096 rounds. Its note counted the whole block as taken, and held the rest of its measurements. Only the next `append` converted those, and none may follow a last block.

**Fix:** A run that opens converts every round that its note holds the context of. It does so after setting its noise, or those rounds would be decoded by the first noise.

**Test:** `test_a_shot_whose_last_block_was_saved_in_part_is_finished` in `tests/devices/test_device_reopening.py`, seen failing without the fix.

**Cost:** None.
