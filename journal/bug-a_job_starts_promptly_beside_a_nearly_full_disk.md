# Jobs start late beside a nearly full disk

**Open, and no fix has been tried.** A model that wrote none of the code found it, testing operators' tools.

With one node of three under its reserve, each job started 31 to 62 s late.

**Cause, as read.** Not traced. That node refuses the job's files.

**Test.** `tests/bugs/open/a_job_starts_promptly_beside_a_nearly_full_disk.py`.
