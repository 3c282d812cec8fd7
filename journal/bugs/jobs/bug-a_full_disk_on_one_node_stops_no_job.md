# A lead that couldn't act kept leading

**Found by:** a model that wrote none of the code, testing jobs.

**How it showed, and why:** The lowest id led, and turned others away, though it lacked the plan or a majority, or died every
second.

**Fix:** A lead that can't act for 3 s no longer holds the nodes. A generator doesn't lead within 6 s of its predecessor's death,
or while another holds its node. Making every new lead wait 3 s before it holds was considered, and dropped: all generators would
lead at once at the start of each job.

**Test:** The first three tests of `tests/job/test_job_faults.py`.

**Cost:** After the lead's generator dies, the next lead comes in about 3 s instead of 1 s. A field is appended to a visit.
