# A long power loss deleted a new job's files

**Found by:** a model that wrote none of the code, testing the product from outside.

**How it showed, and why:** A node whose saved catalog lacked the job took the folder's age by the wall clock for proof of an
abandoned upload.

**Fix:** Such a folder goes only after the node has followed etcd for an hour.

**Test:** `test_an_upload_outlasts_a_long_power_loss` in `tests/job/test_job_files.py`. No test waits out the hour.

**Cost:** An abandoned upload stays for an hour after each start.
