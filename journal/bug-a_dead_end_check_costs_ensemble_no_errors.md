# A dead end check costs more errors than in 0.3.0

**Open.** A model that wrote none of the code found it, testing the fixes for dead checks.

**How it shows.** Stim's repetition code at d=9, with 3% noise and its end check dead, in 100,000 shots:

| Rule | 0.3.0 | Now | PyMatching |
|---|---|---|---|
| `ensemble` | 923 | 1,160 | |
| The default | 552 | 710 | 673 |

The first row is the script's, and the second is from another run, so compare only within a row. From d=7 to 15, `ensemble` loses 8 to 28%. An inner dead check gains, and surface codes gain or stay within chance.

**Cause,** inferred: models with a dead check are now matched exactly. Here union-find's own choice among many tied paths happened to beat matching.

**Why it stays.** It was found after the last change to the decoder, and nothing was tried. Undoing the exact matching would bring back up to 14 times PyMatching's errors elsewhere, which is worse.

**Test:** the script of this name, in `tests/bugs/open`.
