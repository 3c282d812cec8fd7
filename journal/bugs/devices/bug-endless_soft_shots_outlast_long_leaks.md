# A long leak adds errors to an endless soft shot: no windows can fix it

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

**Test:** The script of this name in `tests/bugs/open`.
