# Two histories give one id to two streams, and `recover` keeps only one

**Found by:** a model that wrote none of the code, testing leads from the journal.

**How it showed, and why:** A stream was opened after a backup. Two nodes of three were restored, and another was opened. An id is the revision that created the stream, so both got the same.
`recover` named the one that it couldn't keep, whose rounds stayed in `journal/aside-*`, which no command reads.

| Cure | What stands in its way |
|---|---|
| Start each transaction at a random one of its 128 ids | Two streams then collide once in 128 times, and two busy histories still always do. |
| Let revisions leap with the clock at each resumption | The restored history would always look the newest, to `recover`, `status` and each node that learns members from a report. Each leap must also count as a gap, or it would prove false deletions. |
| **Give the second stream a new id in `recover`** | Chosen. It changes nothing outside a recovery, and mends forks that earlier releases made. |

**Fix:** `recover` tells streams apart by their tokens. One whose id is taken gets one from just below the new base, which no history has reached. A node finds its copy by the token, and renumbers it.
A node that missed the recovery, and meets the other stream first, holds its own under an id past all revisions. `status` then asks for another `recover`.

**Wrong guess:** that a replica must write all its entries again. One record says that the earlier ones now count as another stream's, and the journal frees its oldest segments first, so that record outlives them.

**Also:** if both histories had begun one run of a job, it got two streams for each place. The longer now stays the run's, and the other becomes temporary.
The first version of that had two bugs, which a model that wrote none of the code found. It kept the higher id, which could be the far shorter stream. And running nodes aborted when a stream left its run, so they now start again.
See [their entry](bug-recover_ends_no_node_whose_job_both_histories_began.md).

**Tests:** `test_recover_keeps_the_streams_to_which_two_histories_gave_one_id`, `Rebuild.GivesANewIdOnce*`, `Rebuild.LeavesARunOneStream*`, `JournalTest.ARenumberedStream*`, and the catalog's simulator, which no longer excuses a stream that is only named.

**Cost:** The journal's drop record gains a field. An earlier release takes it for a plain drop, and copies the stream from its peers.
A renumbered stream that is deleted while a replica is away comes back with that replica's `recover`.
