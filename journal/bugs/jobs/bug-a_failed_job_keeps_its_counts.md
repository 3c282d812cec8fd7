# A job that failed as its lead died had no shots

**Found by:** a model that wrote none of the code, testing jobs.

**How it showed, and why:** A deleted stream's last tally was only in the lead's memory.

**Fix:** The progress that the lead gives every node has each point's whole tally. A point gets that if its streams add up to
less.

**Test:** `test_a_job_keeps_the_counts_of_streams_that_go_with_its_lead` in `tests/job/test_job_faults.py`.

**Cost:** The lead's visits are larger by a tally for each point. Not measured.

**Left open:** That tally is in memory only, so it doesn't outlast a power loss on all nodes between the deletion and the run's
end.
