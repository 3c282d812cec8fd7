# An added row cost the tallies that the cluster kept

**Found by:** a model that wrote none of the code, testing sweeps and their analysis.

**How it showed:** After a run that couldn't save, a colleague's 50 shots in `stats.csv` made the next run discard the 800 shots
in the cursors.

**Cause:** Any surplus in `stats.csv` was taken for a newer copy of the run's own shots.

**Fix:** A surplus is others' unless the file is a copy, which its inode in `tallies.json` tells, and no first few rows sum to the
tally. The tallies also record what the rows had before the last save, so that others' rows are taken in whole even if that save
never reached `stats.csv`.

**Test:** `KilledRun.AColleaguesRowCostsNoTally`, `Out.TakesInOthersRowsThoughOurLastSaveDidNotReachTheFile`.

**Cost:** If a killed run's row is merged with others' into a new file, as by `sinter combine` and `mv`, that can't be told from a
copy, and the cursors' last shots are still left out rather than counted twice.
