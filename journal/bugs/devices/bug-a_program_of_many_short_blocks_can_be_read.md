# A program's cursor outgrew its limit

**Found by:** a model that wrote none of the code, following other testers' leads.

**How it showed, and why:** The cursor had 13 or more bytes for each use of a block in the last few rounds. With 60 blocks of gates between rounds it passed 4,096, and acknowledged rounds couldn't be read.

**Fix:** A use takes a byte, and three bits for each observable that it includes. Only the last use's frame is ever read, so only that is kept.
Opening works out the largest cursor that any order of the blocks gives, and refuses a program that has no room, before it has a stream.

**Test:** `test_many_blocks_between_rounds_fit_the_cursor` and `test_a_program_whose_cursor_cant_fit_gets_no_stream` in `tests/devices/test_device_reopening.py`, seen failing without the fix.

**Cost:** A cluster refuses a program that can include observables over 3,500 to 4,600 times within seven rounds, even if a run never would.
