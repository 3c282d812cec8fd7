# In mid-upgrade from 843e18f, one dead node stops jobs

**Open.** Its author noted it when [generators got links](../../decisions/job-links.md).

With one node of three upgraded and another dead, a job stays queued. Upgrading the third ends the wait. From 0.3.0, the same job ends.

**Cause.** Generators of 843e18f poll each other's nodes, and later ones send mail. Neither kind has a majority.

**Tried, and undone.** A lead [made do](../../decisions/jobs-without-a-majority.md) with its own generator after 15 s. The script's job then ended with its 600 shots, in one run.
But by reading, unlogged counts are then shown from one disk, and fall if the dead node returns and the upgraded one fails. Nor can one vote move a dead holder's streams. So it trades a wait for a loss.
A sound fix needs the earlier protocol's leases and votes beside today's, which wasn't built.

**Since then** [that mix is refused](../../decisions/older-programs.md), and its script is gone.
