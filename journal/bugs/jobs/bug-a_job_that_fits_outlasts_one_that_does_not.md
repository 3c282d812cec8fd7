# A job that fitted failed for the room that a hopeless one held

**Found by:** a model that wrote none of the code, testing the fixes to jobs.

[The first rule for stuck jobs](bug-a_job_that_can_never_fit_fails.md) went by age, so a job of one stream failed before an older one of 24. Now the largest fails first, at no known cost. The script is in `tests/bugs/fixed`.
