# A power cut could block `collect`'s directory

**Found by:** a model that wrote none of the code, testing earlier testers' leads.

**How it showed:** With the unsynced files of `out/tasks/` emptied, the same call failed from then on.

**Cause:** They were never synced, and their folder was trusted if it existed.

**Fix:** Every call compares those files with what it would write, mends those that differ, and syncs them and their folders.

**Test:** `tests/sweep/test_collect_identity.py`: `test_the_tasks_files_are_synced_and_mended`.

**Cost:** One sync for each file.
