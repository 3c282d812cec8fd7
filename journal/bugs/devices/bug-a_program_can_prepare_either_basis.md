# A program that may start in either basis was refused

**Found by:** a model that wrote none of the code, testing programs.

**How it showed:** The message blamed a block that exchanges X and Z, though none did.

**Cause:** A program's model has no observables, so the first component of each of its shots went to part A. X and Z then changed parts between two uses of one block.

**Fix:** If the joins don't fit, the program compiles again, with each block's detector in the same part in all its uses. Doing that always could change the models of stored programs.
The finder had the same message for some codes of distance 2, and for pure Y noise. We didn't trace those.

**Test:** `test_a_program_may_prepare_either_basis`, against a device.

**Cost:** Such a program runs Stim twice, and every program checks its joins twice.
