# A run that never started emptied the next run's failed shots

**Found by:** a model that wrote none of the code, testing sweeps and their analysis.

**How it showed:** After a sweep found its cluster down, the next run's files in `failed_shots` were cut to 0 bytes by any later
run.

**Cause:** The refused run stayed among the open runs with the number that the next run then took, and each start cut "its" files
back to what it had recorded.

**Fix:** A run's files are cut only if it is known to have started: it has counted a shot, or `run.json` has its tag. That also
protects results that already hold such a run.

**Test:** `KilledRun.ARunOfItsNumberThatNeverStartedCutsNoFailedShot`.

**Cost:** Each record in `run.json` gains `tag`.

**What was weighed:** Taking the number before the streams open would change `run.json` for a refused run, which must leave the
results as they were.
