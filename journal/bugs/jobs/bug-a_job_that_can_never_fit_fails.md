# A job that could never fit waited for ever

**Found by:** a model that wrote none of the code, testing jobs.

**How it showed:** After its user's limit was lowered, or if an earlier client had submitted it, a job of whole shots stayed `running` with nothing moving. A queued one stayed queued, and gave no reason.

**Cause:** Only `submit` compared a job with the limits. Generators took a shot without room for a lost stream, and bid again.

**What failed:** Failing the stream at the first such refusal. A short sweep of the same user causes one too, and it failed a job that fitted.

**Fix:** A queued run fails once it wouldn't fit even alone. Generators tell the lead of shots without room. It fails the run if that lasts 30 s while the user's other streams hold less than the bound.
The nodes refuse at twice the bound, so the jobs are then over it by themselves, whatever their estimates said. Of a user's stuck jobs, the largest fails first.

A tester broke the first version in three ways: it failed the newest job though that fitted, counted 15 s of stale reports towards the 30, and failed a queued job during a drain.

**Test:** `test_jobs_fail_that_a_lowered_limit_leaves_no_room`. **Cost:** A limit that is lowered only for a while now fails such jobs. They can be extended.
