# A refused sweep converted old results

**Found by:** a model that wrote none of the code, testing upgrades.

**How it showed:** After a half-upgraded cluster refused a new sweep, the first release could no longer extend its own results.

**Cause:** The run saved `tallies.json` before it opened its streams, so that a kill would leave none forgotten.

**Fix:** Until its streams are open or it has counted a shot, a run notes its streams in `.opening.json`, which the next run
reads.

**Test:** `KilledRun.ARunThatIsStillOpeningChangesNoResult`.

**Cost:** One more file, while streams open.
