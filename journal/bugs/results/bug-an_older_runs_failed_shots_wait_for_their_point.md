# A killed run of 0.3.0 lost the failed shots that it owed

**Found by:** a model that wrote none of the code, testing the fixes to results.

If the first run after the upgrade lacked their point, 14,615 of 15,767 were saved, with a warning. [The fix for newer runs](bug-failed_shots_wait_for_a_run_that_has_their_point.md) needed the point's length to see that such a stream had no seal.
The debt now keeps the length that it assumes, and the run that has the point checks it. `KilledRun.FailedShotsAreFoundAgainAcrossSealsByTheNextRunWithTheirPoint` has the case. It costs one number in each debt.
