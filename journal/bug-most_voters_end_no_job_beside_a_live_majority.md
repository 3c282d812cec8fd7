# A minority could end a job beside a live majority

**Mostly fixed.** **Found by** a model that wrote none of the code, testing the fixes to jobs.

**How it showed.** Three nodes reached the others' etcd, and none of their other ports. They [made do](jobs-without-a-majority.md), ended the job, and held its only result.

**Cause.** A lead took following the catalog for proof that its side was the one that goes on. Any three generators then sufficed.

**Fix.** They must include most of etcd's voters, and counts and results go to most voters. So a result is as safe as the record that names it.
By the same rule `submit`, `job show` and `job fetch` now work while half of the machines are dead. They had failed.

**Tests.** `JobWaits.ForTheMajorityIfTheRestReachOnlyItsCatalog` and `test_a_job_is_submitted_shown_and_fetched_with_half_of_the_machines_dead` failed without it.

**Cost.** A job that is accepted meanwhile has its files only on the nodes that are up, until the others return.

**Open.** With `replicas`, or past 16 machines, the minority can be most voters. The result is then lost if all their disks are, before the ports open. `tests/bugs/open/most_voters_end_no_job_beside_a_live_majority.py` shows them counting alone.
On the nodes' ports this looks just like the loss of a rack, which jobs must survive. Telling them apart needs leads that announce themselves through etcd, which wasn't built.
