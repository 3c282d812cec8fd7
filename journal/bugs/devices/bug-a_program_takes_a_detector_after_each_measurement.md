# A program was refused if each detector followed its own measurement

**Found by:** a model that wrote none of the code, testing clients. 0.3.0 has it too.

**How it showed:** With nine heralds in that style, "the pieces of an error lie over 8 rounds apart". Some circuits without heralds "can't be decoded in windows".

**Cause:** Each detector that follows a measurement started a round, and rounds were joined only where an edge skips one. No edge skips a herald.

**Fix:** A program that is refused is tried again with longer rounds, each of which starts only once a measurement repeats. If that fails too, the first error stands.
Those cuts aren't the first choice, since stored programs must keep their models.

**What was weighed:** One round for each block is simpler. But ten rounds would then be ten blocks, with far more ways to fill them, and outcomes would wait for whole blocks.

**Test:** The script, and `tests/devices/test_program_rounds.py`. Its finder's five other circuits, and 101 random ones in that style, compile and are as accurate as whole shots.

**Cost:** Refusing such a program can take twice as long.
