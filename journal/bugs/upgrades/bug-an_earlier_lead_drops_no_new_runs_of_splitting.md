# A lead of 0.3.0 dropped the new runs of splitting

**Found by:** a model that wrote none of the code, testing the fixes to jobs.

In mid-upgrade, `job show` gave 10 old runs and 288 new ones. The lead was killed, and the result had only the 10, since an earlier lead knows no [successors](bug-an_upgraded_job_adds_to_no_earlier_estimate.md).
That entry has the first fix: upgraded generators turn such a lead away.

That left the case in which the earlier generators are a majority. One node of three was upgraded, showed 240 new runs, and was killed. The result had none.

**Fix:** A lead begins no successor while that majority is possible. It charges the run no time, and lets an earlier lead take over.
Only hiding the new runs from `job show` was rejected, since a timed job would still have spent its seconds on them.

**Test:** `test_an_earlier_lead_drops_no_runs_that_were_shown` has both cases. That of a minority failed without this fix.

**Cost:** Under the earlier lead, jobs with clocks were once seen to start 30 s late. A job that ends before most nodes are upgraded has only the earlier method's estimate. A dead node [delays it by 15 s](bug-a_job_ends_once_most_nodes_are_upgraded_though_one_is_dead.md), and left one case open. [That one's fix](bug-a_returning_earlier_node_drops_no_runs_of_splitting.md) replaced this one.
