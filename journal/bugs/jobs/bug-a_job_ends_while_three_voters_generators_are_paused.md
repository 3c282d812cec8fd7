# A sign of majority was written for ever

**Found by** a model that wrote none of the code, testing [the fix that caused it](bug-most_voters_end_no_job_beside_a_live_majority.md).

**How it showed.** With the generators of three voters paused, a job of 15 s took 46 s, and 1,919 writes to etcd. Behind a cut it never ended.

**Cause.** A node plans a change again until it wants no write. The sign added one to a counter, so it always wanted one, and starved the job's other changes. The simulator's test never ended its job.

**Fix.** A sign carries its number, and does nothing once the record has that.

**Tests.** The tester's script. `JobWaits.ForTheMajorityThoughTheRestAreMostVoters` now also bounds the signs, and ends its job.
