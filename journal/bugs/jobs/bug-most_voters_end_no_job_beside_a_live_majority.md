# A minority could end a job beside a live majority

**Found by** a model that wrote none of the code, testing the fixes to jobs.

**How it showed.** Three nodes reached the others' etcd, and none of their other ports. They [made do](../../decisions/jobs-without-a-majority.md), ended the job, and held its only result.

**Cause.** A lead took following the catalog for proof that its side was the one that goes on. Any three generators then sufficed.

**Fix.** They must include most of etcd's voters, and counts and results go to most voters. So a result is as safe as the record that names it.
By the same rule `submit`, `job show` and `job fetch` now work while half of the machines are dead. They had failed.

**Tests.** `JobWaits.ForTheMajorityIfTheRestReachOnlyItsCatalog` and `test_a_job_is_submitted_shown_and_fetched_with_half_of_the_machines_dead` failed without it.

**Cost.** A job that is accepted meanwhile has its files only on the nodes that are up, until the others return.

**What that left.** With `replicas`, or past 16 machines, the minority can be most voters. On the nodes' ports this looks just like the loss of a rack, which jobs must survive.

**Second fix.** The catalog is the one thing that both sides reach. A lead that has a majority, while those that it lacks could make do, raises a counter in a job's record every 3 s. A generator takes that as it takes a visit of such a lead, so its 15 s never pass.
`JobWaits.ForTheMajorityThoughTheRestAreMostVoters` failed without it.

**Rejected.** A call that the majority must answer needs two writers and a second wait. A sign whenever any node is absent would write to the catalog throughout every ordinary failure.

**Its cost.** A record has one more field, which earlier releases drop, and their leads give no sign. A job whose files or streams only that minority has now waits for the ports to open.
