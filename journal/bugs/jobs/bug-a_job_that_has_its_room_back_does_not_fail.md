# A job failed 10 s after it got its room back

**Found by:** a model that wrote none of the code, testing the fixes to jobs.

Its shots had been stuck for 20 s. A generator told of each refusal for 15 s, which counted towards [the 30 s after which a job fails](bug-a_job_that_can_never_fit_fails.md).
It now tells of one for 5 s, and the lead waits 35 s, so a stuck job fails 5 s later. The test is `test_a_job_that_has_its_room_back_does_not_fail_later`, which was written after the fix.
