# A lead of 0.3.0 dropped the new runs of splitting

**Found by:** a model that wrote none of the code, testing the fixes to jobs.

In mid-upgrade, `job show` gave 10 old runs and 288 new ones. The lead was killed, and the result had only the 10, since an earlier lead knows no [successors](bug-an_upgraded_job_adds_to_no_earlier_estimate.md).
That entry has the fix, its cost, and the case that is left. The finder's script passed once. The project has no test of it.
