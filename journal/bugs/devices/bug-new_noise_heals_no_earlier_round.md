# `set_noise` heals the earlier rounds of its window too: now refused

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

**The refusal.** Within a shot, `set_noise` now refuses noise that changes which edges are nearly free, in a block that the shot has had.

| Option | Verdict |
|---|---|
| Compare the two whole models, whenever a shot is under way | The prototype. It also refused to kill a check of a block that the shot hadn't reached, which is right. And a run that was reopened in mid-shot with other noise had no first model to compare with. |
| Refuse such an opening | A caller who has lost the noise could then neither read nor seal her stream. |
| **Keep a hash of each block's free edges in the shot's state** | Chosen. `set_noise` and `append` both compare with it. So any noise opens the run, and only the shot's own adds to it. |

**A seal was a way round it,** as a tester found. A run was reopened with its first noise and sealed. The seal's few rounds named that noise, and so chose it for the whole window: 76 of 300 outcomes were wrong, for 6 with the shot's own noise, and none was marked.
Now `seal` and `close` refuse too, and the rest of a block that was cut by a crash waits for the right noise. Any noise with the same dead checks will do.
The seal could instead go on naming the last batch's model, and need no refusal. But the run would then have to switch its noise inside the seal, which may wait for the catalog, and it lacks that model's choices of observables.

**What remains.** A shot that an earlier release began has no hashes for its earlier blocks. Noise that moves a check between sound and nearly dead, as from 0.001 to 0.3, is taken, and serves the window's earlier rounds as the manual says.

**Tests:** `tests/devices/test_soft_refusals.py`, and the script in `tests/bugs/replaced`, which now accepts the refusal. Both fail at c5f07634.
