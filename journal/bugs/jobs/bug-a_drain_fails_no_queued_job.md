# A drain of 2 s failed a queued job

**Found by:** a model that wrote none of the code, testing the fixes to jobs.

The job needed over 80% of its user's room, on five nodes with `replicas = 3`. [The check that a job can ever fit](bug-a_job_that_can_never_fit_fails.md) went by a node's share of the streams, which rises during a drain.
It now counts drained machines too, since they may be put back. So a job that fits only with them waits. `Queue.ARunThatFitsOnceAMachineIsPutBackDoesNotFail` shows it.
