# Two lost disks of five lost a new job

**Found by:** a model that wrote none of the code, testing jobs.

**How it showed, and why:** With `replicas = 3`, each piece was saved on two nodes until the others had fetched it.

**Fix:** Pieces go to a majority of the cluster. One node's refusal no longer ends an upload.

**Test:** `test_a_submitted_job_is_on_a_majority_of_the_cluster` in `tests/job/test_job_files.py`.

**Cost:** With `replicas`, `submit` sends each piece to half the cluster instead of two or three nodes. Not measured.
