# Appended rows of the same seed stopped a point early

**Found by** a model that wrote none of the code, testing the fixes to results. The sweep ended with 1,000 of 5,000 shots, and a warning.

**Cause.** Rows with the coming run's label counted towards the stop rules, and were left out at its first shot.

**Fix.** A point that will draw shots plans without such rows. If they already meet its rules, it draws none, and they stay. Setting them aside at once would have lost those for nothing.

**Test.** `test_rows_with_the_coming_runs_noise_stop_no_point_early`.

**Cost.** A sweep with a `seed` reads `stats.csv` once more.
