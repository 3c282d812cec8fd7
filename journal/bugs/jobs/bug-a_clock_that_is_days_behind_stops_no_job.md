# With credentials, clocks that were days behind stopped the cluster

**Found by:** a model that wrote none of the code, testing jobs.

**How it showed, and why:** Certificates were valid from a day before they were made, so two nodes whose clocks had been reset refused all others.

**Fix:** They are valid from 1970. Those of earlier releases keep their dates until [the credentials are made anew](../../../docs/operations.md#replacing-certificates).

**Test:** `tests/bugs/fixed/a_clock_that_is_days_behind_stops_no_job.py`. It costs nothing.
