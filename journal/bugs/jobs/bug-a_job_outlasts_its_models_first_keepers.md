# A minority's disks could hold all copies of a job's model

**Found by:** a model that wrote none of the code, following the known issues.

**How it showed:** With `replicas = 3`, five of eleven machines lost their disks just after `submit`, and the job failed for want of its files.

**Cause:** A piece was saved on a majority of its nine keepers, however many nodes there were.

**Fix:** It is saved on a majority of all nodes, and as many keep it.

**Test:** `test_a_model_is_on_a_majority_before_its_job_is_accepted`. Its job is refused after the upload, so that no fetch races with the count.

**Cost:** From ten nodes on, `submit` waits for more copies. From eighteen on, more disks keep each model.
