# `recover` dropped a job's run after a fork

**Found by:** a model that wrote none of the code, testing upgrades and a cluster's life.

**How it showed, and why:** It took a job's record whole from the longest catalog.

**Fix:** Records are merged run by run: the longer list, and each run's better end. If both histories have extended the job,
`recover` names the runs that it leaves out, and their files stay.

**Test:** `JobsInARecovery.*` in `src/catalog/job_plans.test.cc`.

**Cost:** None known.
