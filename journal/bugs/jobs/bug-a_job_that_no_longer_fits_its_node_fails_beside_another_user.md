# A job that no longer fitted its node hung beside another user

**Found by:** a model that wrote none of the code, testing the fixes to jobs.

[The gap between two marks](bug-a_job_that_no_longer_fits_fails_beside_idle_streams.md) was there for the node's bound too, as wide as other users' streams.
A job's refusal is now also hopeless once its user's jobs are over that bound by themselves. Counting all that others hold would let them fail a small job.

**Test:** `Admission.AJobThatIsOverTheNodesBoundByItselfIsHopelessBesideAnotherUser`.

**Left,** by reading: three or more users' shots that are each under a lowered bound, and together twice over it, wait until one is cancelled.
