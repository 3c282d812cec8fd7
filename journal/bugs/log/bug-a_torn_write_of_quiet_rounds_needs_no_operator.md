# A torn write of quiet rounds passed for damage

**Found by:** a model that wrote none of the code, testing the fixes to the log.

After a plain power loss, two nodes of three waited for the third. A quiet round is a zero byte, so a missing sector changed few of a frame's column sums.
Those sums are gone. [The entry on the last write](bug-a_flipped_bit_in_the_last_write_loses_no_round.md) has what replaced them, its tests and its cost. The unit test that tore quiet rounds went with them.
