# `job wait` failed if the cluster was down when it started

**Found by:** a model that wrote none of the code, checking faults.

**How it showed, and why:** It took a cluster that is down from the start for a mistake. So `job wait && job fetch` gave up on a job
that went on to finish.

**Fix:** The first look waits as later ones do, and says so. Any look gives up if most nodes refuse the client, so a revoked user's no longer
waits for ever.

**Test:** `test_job_wait_outlasts_an_outage_at_its_start` and `test_job_wait_ends_for_a_user_who_is_revoked`.

**Cost:** With a wrong cluster file it waits until it is stopped.
