# On full links, the log's own repairs kept them full

**Found by:** `JobOnFullLinks.CatchesUpAfterAPowerLossWithNoStormOfTakeovers`, once [answers took one more sync](../log/bug-a_flipped_bit_in_the_last_write_loses_no_round.md). It had passed 16 seeds of 16, and then passed 11.

**How it showed:** In seed 1, no new round reached a replica after the first 24 s. The links carried promises with their tails, copies, and both again through third nodes.

**Cause:** Every stream with a backlog began with 64 KiB in flight to each replica, which queued for seconds. Fixed timeouts then took the queues for silence.
Coordinators acted after 300 ms and gave up after 5 s, fetches were repeated, and slow links counted as cut. Each of those sends rounds again.
Why a few milliseconds more for each answer made that likelier wasn't traced.

**Fix:** A writer starts with 16 KiB. A node also measures each link's queue, as the number of a peer's heartbeats that come before it repeats a new stamp, so a silence adds nothing. Those timeouts grow with it.

| Change | Seeds of 24 that fail |
|---|---|
| Only the timeouts | 2 |
| Only the smaller start | 1 |
| Both | 0 |

**What failed:** More patience before a fetch turns to another peer. A node that had just been paused then waited for a paused peer, and `BusyRepair.APausedPeerHoldsUpNoFetchFromAnother` failed.

**Cost:** After a rest, a burst of small batches takes up to two more round trips. On full links a dead writer's tail is recovered later.
