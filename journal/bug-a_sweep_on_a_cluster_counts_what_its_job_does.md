# Several streams draw other shots than their job

**Open.** **Found by** a model that wrote none of the code, following the manual. With one seed, `count = 2` and no rate, `sweep --cluster` counted 338 errors, and the job 354. Both are fair samples.

**Cause.** Each stream has a noise key of its own. The job runs that point unlogged, with the first stream's.

**Weighed, and not built.** One stream would take away the load that `count` asks for. Dealing one key's shots to the streams would change the counts of every seeded sweep of several streams, and of jobs under way in an upgrade.

**Test.** `tests/bugs/open/a_sweep_on_a_cluster_counts_what_its_job_does.py`.
