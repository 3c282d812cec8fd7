# A reopened job lost its tasks' order and metadata

**Found by** a model that wrote none of the code, following the manual. Zipping `cluster.job(id).stats()` with the tasks gave each another's counts.

**Cause.** Only the submitter's `Job` knew the tasks.

**Fix.** `submit` ends its workload with a comment that has them, which every release's nodes keep. The jobs of 0.3.0 have none, so their rows follow their files' order.

**Test.** `test_a_job_that_is_opened_again_gives_the_same_results`.

**Cost.** The workload is about three times as long, and the cluster holds the tasks' whole metadata.
