# Jobs that were submitted through several nodes at once passed their user's limit

**Found by:** a model, reading the plans for jobs.

**How it showed:** With room in `model_mib` for one job, three submissions through three nodes were all accepted, in 12 of 12 tries in which etcd was paused for a moment. Without the pause, 12 tries showed nothing.

**Cause:** Each node judged by its own copy of the catalog, and a submission's transaction depended on no other job's key. The limit of 500 jobs had the same gap.

**Fix:** A submission depends on, and writes, the key at which [large openings](../limits/bug-tiny_streams_that_race_a_large_one_keep_within_a_users_limit.md) of its owner meet. So the later one is planned again.

**Test:** `RacingPlans.OfJobsKeepWithinTheirOwnersLimit` and `test_jobs_submitted_through_several_nodes_at_once_keep_to_the_limit`.

**Cost:** One more write for each submission. One user's submissions through different nodes take turns.
