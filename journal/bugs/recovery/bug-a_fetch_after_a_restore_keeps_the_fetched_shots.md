# `job fetch` replaced the last copy of a job's shots

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** After all nodes went back to a backup, a fetch into the same directory replaced 65 million shots with 0.67 million, and said nothing.

**Fix:** Each point keeps the further of the two tallies, and the command says so if the job's was behind. Refusing would also have refused a running job's second fetch,
whenever a node that was away made its counts a little older.

**Test:** `Out.AFetchKeepsWhatAnEarlierOneHadMoreOf`.

**Cost:** The directory's `stats.csv` can then have more than its `report.json`.
