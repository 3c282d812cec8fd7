# Many small jobs put every generator in a crash loop

**Found by:** a model that wrote none of the code, testing earlier testers' leads.

**How it showed, and why:** Each run took about 27 threads in every generator.

**Fix:** All runs share one set of threads, each through a handle that can be stopped alone. At most eight loads and eight of the
lead's changes are under way at once.

**Test:** `test_a_generators_threads_do_not_grow_with_its_jobs` in `tests/job/test_job_faults.py`.

**Cost:** An allocation and a shared lock for each task of a generator. Not measured. A generator always has those threads, 64 of
them for bids.
