# `job fetch` counted the rows of a later fetch twice

**Found by:** a model that wrote none of the code, testing the clients.

**How it showed:** A job was fetched at 1,000 shots, and into another directory at 2,000. With the second `stats.csv` copied over the
first, the next fetch gave 3,000.

**Cause:** Whatever the rows had beyond `tallies.json` was taken for others' shots, and added to the job's new count, which held it too.

**Fix:** The rows are compared with the job's count as well. Where the job has gone on, a surplus is others' only if it is in rows beside
the directory's own, and none of those is the job's total or a gain that a fetch appended. Such a gain has a 0 as a fourth decimal of its
seconds. Any other surplus is left out, and the file is kept as `unread-stats.csv`.

**Test:** `Out.AFetchCountsTheRowsOfALaterFetchOnce`, `Out.AFetchKnowsTheRowsThatAnotherAppended`. Two more guard others' rows:
`Out.AFetchKeepsARowThatOnlyHasTheCountsOfTheJobsGain`, `Out.AFetchTakesInOthersRowsBetweenThoseThatItAppends`.

**Cost:** While a job goes on, others' rows that were combined with its own, or that came before a point had any, must be appended again.
An older total of the job that a user appends as a row still counts as others', as it does in sinter.

**What failed:** A first version only warned of appended gains, since nothing told them from a colleague's rows.
