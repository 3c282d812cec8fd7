# `job fetch` counted a job's shots twice

**Found by:** a model that wrote none of the code, testing clients and results.

**How it showed, and why:** `tallies.json` keeps the rows' shots from before a save, to recognise one that was cut short. After a
fetch, another's row of just that size, sorted above the job's, looked like such a save, and the job's row like another's.

**Fix:** A fetch saves once more, as a sweep does.

**Test:** `Out.AFetchKeepsOthersRowsOfItsPoints`, seen failing without the fix.

**Cost:** One more write of two small files.
