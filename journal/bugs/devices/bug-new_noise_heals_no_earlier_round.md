# `set_noise` heals the earlier rounds of its window too: not fixed

**Found by:** a model that wrote none of the code, testing the fixes to programs.

**How it shows:** A check is dead for 290 of 300 rounds, and `set_noise` then heals it. In one long window that gave 357 errors in 1,000 shots, for a decoder's 26.

**Cause:** A window has one model, that of its last round, so the dead check's random results are trusted. The manual promises just that, "from the windows under way", so that a calibration also serves the rounds that it was made from.

**What was tried:** Keeping the dead check's noise until its window has ended, which we did by putting off the call. These are errors in 2,000 shots of a repetition code of distance 5:

| Rounds of 300 | As it is | Kept | A block of its own | PyMatching |
|---|---|---|---|---|
| Dead for the first 290 | 768 | 39 | 37 | 46 |
| For 150 | 546 | 46 | 18 | 24 |
| For 10 | 40 | 56 | 1 | 0 |
| For 10, and then another check | 97 | 664 | 43 | 49 |
| For 150, and then another | 506 | 465 | 42 | 52 |

So neither model suits a window in which the noise changes, and keeping the old one only moves the errors. It would also ignore a user who takes back a wrong calibration.
Only a model for each round is right. A block already gives that, but a program with such a block [was refused](bug-a_program_with_a_dead_check_takes_given_windows.md). That is fixed, and the manual says to use one.
For `set_noise` to do so would give stored streams other edges, and break its promise.

The script is in `tests/bugs/open`.
