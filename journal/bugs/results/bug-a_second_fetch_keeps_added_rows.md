# A second `job fetch` deleted added rows

**Found by:** a model that wrote none of the code, testing jobs.

**How it showed:** Rows of the job's own points that were appended to a fetched `stats.csv` were gone after the next fetch.

**Cause:** The fetch read the rows into tallies that it then threw away, and wrote the job's.

**Fix:** `tallies.json` records which part of each point came as others' rows (`added`). `OutDirectory::replace_tallies` adds that
to the job's counts.

**Test:** `Out.AFetchKeepsOthersRowsOfItsPoints`.

**Cost:** Two more keys in `tallies.json`, which stays at version 2: they default to empty.
