# A full disk emptied a sweep's failed shots

**Found by** a model that wrote none of the code, following up leads. `--out` filled between `tallies.json` and `stats.csv`. The next run had 386 errors, an empty file of failed shots, and no warning.

**Cause.** On any error, a save cut its new failed shots off to make room for the tallies, though those might be saved already, and count them.
The same silence had a second way: if the shots didn't fit and the tallies did, nothing recorded that any were missing.

**Fix.** Each saved error whose shot is wanted has it in the file, or is *owed* in `tallies.json`.

- After an error the save reads the tallies back, and cuts only what they don't count. Asking which step threw wouldn't do: a rename can succeed and its sync fail.
- Owed shots are a range and a count for each stream. The next run decodes that range again on all cores, and saves them. Listing each shot would be quicker to repay, but grows on a disk that is full.
- A file that is shorter than its record, as 0.3.0 may have left it, gets a warning.

The same search ends [a loss that was taken to be unavoidable](../clients/bug-three_smaller_losses.md): the failed shots of a killed run that its cursors couldn't hold.

**Still lacking, with a warning:** shots of a point that the next workload hasn't; shots after a seal, since nothing records the sealed shot's length; and shots too large to decode in one thread's memory.

**Tests.** `test_failed_shots.py` fills the disk at each write and sync in turn, and compares repaid shots with an undisturbed sweep's. `KilledRun.FailedShotsThatNoCursorCouldHoldAreFoundAgain`.

**Cost.** The next run first decodes the owed range, and doesn't start until those shots fit. `tallies.json` gains an optional key.
