# In mid-upgrade from 843e18f, one dead node stops jobs

**Open, and no fix has been tried.** Its author noted it when [generators got links](job-links.md).

With one node of three upgraded and another dead, a job stays queued. Upgrading the third ends the wait. From 0.3.0, the same job ends.

**Cause.** Generators of 843e18f poll each other's nodes, and later ones send mail. Neither kind has a majority.
A fix needs the earlier protocol's lead, leases and votes beside today's. [Making do](jobs-without-a-majority.md) with one generator would leave counts on one disk, and move no stream.

**Test.** `tests/bugs/open/a_job_goes_on_while_neither_release_has_a_majority.py`.
