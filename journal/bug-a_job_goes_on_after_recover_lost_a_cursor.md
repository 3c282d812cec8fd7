# A job fails after `recover` has lost a cursor

**Open, and no fix has been tried.** A model that wrote none of the code found it, testing operators' tools.

A node returns with a nearly full disk, and frees rounds that were read. The other two disks are lost. `recover` succeeds, and the job then fails.

**Cause, as read.** The stream goes on from a cursor without its state, which held the job's counts.

**Test.** `tests/bugs/open/a_job_goes_on_after_recover_lost_a_cursor.py`.
