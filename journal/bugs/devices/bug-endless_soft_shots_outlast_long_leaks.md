# A long leak adds errors to an endless soft shot: no windows can fix it, so it is refused

**Found by:** the author of [the fix for shots of a fixed length](bug-soft_windows_outlast_long_leaks.md).

**How it shows:** In a repetition code of distance 9, check 4 is leaked from round 1,000 to 4,000. Three errors then defeat the windows, but not the whole shot.

**Why no windows can do better:** Nodes discard the rounds that were read, and any replica must go on from those that are left. So a prediction is a sum of terms that each see a bounded span of rounds. Take these four shots:

| Data errors at round 1,000 | At round 4,000 | Defect at the leak's start | At its end |
|---|---|---|---|
| None | None | None | None |
| 0 1 | None | Check 1 | None |
| None | 5 6 7 8 | None | Check 4 |
| 2 3 4 | None | Check 1 | Check 4 |

No term sees both ends, so each comes up twice or four times, and the four predictions sum to 0. But the errors sum to the logical operator, so one prediction is wrong. A whole shot gets all four right.

**What was tried:** The default windows and a buffer of 1,024 both get the last one wrong. A buffer of 3,100 gets all right, but delays every answer by so many rounds, and only moves the limit.
A fix would have to carry the costs of both parities of each open leak from window to window, in the cursor, and windows could then no longer be decoded side by side.

**The refusal.** The device sees the chances, so `LeakWatch` follows each free path in time. Unless the user chose the buffer, a call is refused if it would complete a window that had to guess. `decode_batch` does the same for shots of several windows.

| When to refuse | Verdict |
|---|---|
| At any leak of over 256 rounds | Not built. One of 800 rounds within a core is decoded rightly, and so is any in an endless shot that ends within its first window. |
| If a leak has over 256 rounds on one side of a junction | It would miss a check that is sound for one round in a hundred, which leaves a buffer only two or three sound rounds. |
| **The same, but a sound round only takes some rounds off the leak** | Chosen. The buffer's narrow part, which the mean noise needs, takes off 256. |

A refused call must take nothing, so the device first follows the call's rounds on a copy of the state. That state is saved with each batch, or reopening would forget the leak.

**Cost.** Only soft shots of several windows pay. At d=7, in calls of 100 rounds, the caller's thread takes 15 ns for a measurement, up from 8, in three alternating turns on a busy machine.
We guessed that looking up the edges took that time, but skipping the look-ups gained nothing.

**A wrong guess:** that only edges which cost nothing matter, since 256 light ones add up. They don't: with the check's results near random, both parities of the path cost about the same. A leak at a chance of 0.45, or at chances drawn from 0.35 to 0.5, was still decoded wrongly.
So an edge now counts if it is nearly free, as the decoder has it, and an unsure round repays by the square of its share of the usual cost. These leaks last 2,000 rounds in the script's code, with results as wrong as their chances say, in 150 shots each:

| Chances | Refused | Wrong, of the rest |
|---|---|---|
| 0.38, 0.39 or 0.4 | All | |
| 0.3, 0.33, 0.36 or 0.37 | None | None |
| Drawn from 0.3, 0.32, 0.34 or 0.35, up to 0.5 | 599 of 600 | None |
| Drawn from 0, 0.1, 0.2 or 0.27, up to 0.5 | None | None |

**What remains.** That line is a judgement, and 150 shots can't show a loss of under 1%. A leak that moves from check to check counts as several.

**Tests:** `tests/devices/test_soft_refusals.py`, and the script in `tests/bugs/replaced`, which now accepts the refusal. Both fail at c5f07634.
