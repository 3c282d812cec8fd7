# Early heralds let a bare length shift shots

**Open.** A model that wrote none of the code found it, testing the refusal of doubtful lengths. 0.3.0 has it too.

**How it shows.** The loop declares a herald before its `SHIFT_COORDS`, and the readout has the last pass's time. `rounds_per_shot=40` is taken, and every shot is shifted. It struck 8 of 800 random circuits, all of that kind.

**Cause,** by reading: the last pass's heralds belong to the round before. So the model's last round has fewer detectors than the check for a joined round expects.

**Why it stays.** Testers broke three versions of that check, twice by its refusing right programs. A fourth could have had no tester. It might compare with the detectors that the last time has, beyond those after the loop.

**Test:** the script of this name, in `tests/bugs/open`.
