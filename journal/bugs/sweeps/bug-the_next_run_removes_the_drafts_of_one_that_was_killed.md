# Killed sweeps and fetches left drafts for good

**Found by:** a model that wrote none of the code, testing the fixes to sweeps' results.

**How it showed, and why:** A file is replaced through a draft with a random ending, such as `.stats.csv-rewrite.864d77`. Nothing removed one after a kill.

**Fix:** All drafts of a directory of results now start with `.sweep-draft`, and its next holder removes them. Going by the ending would have deleted a
user's `tallies.json.270107`.

**Test:** `test_the_next_run_removes_the_drafts_of_one_that_was_killed`, which kills a sweep at each of its syncs in turn.

**Cost:** One more sync of the directory for each file that is saved.
