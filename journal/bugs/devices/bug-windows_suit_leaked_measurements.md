# Default windows were too short for leaked results

**Found by:** a model that wrote none of the code, testing the decoder's answers.

**How it showed:** With 3% of the results leaked for 20 rounds at a time, soft input made 116 errors where whole shots made 19.

**Cause:** The buffer comes from the mean noise. A leak is a free string of edges in time, and one that leaves a window is a false boundary.

**Fix:** Soft models get [widened windows](../../decisions/revised-models.md), with 256 more rounds in each buffer. The same shots give 19.
Our first fix just gave them longer windows. An existing test then showed that the circuit's own noise no longer gave the hard decoder's edges. So a widened window without shifts is decoded as the narrow ones.
No buffer outlasts every leak. In 1,000 shots of 6,000 rounds of a d=9 repetition code, with one check nearly always leaked, the windows made 38, 242 and 235 errors for leaks of 250, 1,000 and 6,000 rounds. Whole shots made 30, 200 and 242.

**Test:** `test_default_windows_outlast_leaks` and `Shifts.WidenOnlyTheWindowsThatHaveSome`.

**Cost:** A soft device answers after up to about 1,300 rounds, not 80, unless it is given a `buffer`. At d=7 on a busy machine, `decode_batch` takes 191 µs for 400 rounds, against 71, and 3.1 ms for 5,000, against 0.9. Shots of one window pay nothing.
