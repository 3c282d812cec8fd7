# A job on links of twice its load collapsed after a long power loss

**Found by:** a model that wrote none of the code, testing slow links. It proposed the fix.

**How it showed, and why:** After 75 s without power, three nodes' links stayed full while saved rounds fell to none. Each stream
could send 8 MiB past its commit point, so backlogs became uncommitted tails of megabytes. Promises, copies and a new epoch's
first append each carry a whole tail, so live streams looked vacant, and bids fenced their writers, fetched the tails again and
timed out.

**Fix:** A writer's window is one append, plus what it has committed in about the last half second, up to 8 MiB. It doubles with
each round trip. In the finder's runs, that case caught up in 102 s, nine nodes with `replicas = 3` in 38 s after 15 s, and 300
streams in 68 s after 45 s.

**Test:** `WriterTest.ABacklogLeavesNoLongTailWhileNothingIsCommitted`, seen failing without the fix. Two tests counted on a new
writer's full window. `SendsWhatItHeldBackAsTheCommitPointMoves` now expects the exact doubling, and
`AWriterThatGoesBackWaitsBehindNoneOfItsOwnRounds` opens the window first.

**Cost:** It [throttled slow commits](../clients/bug-slow_disks_hold_back_no_clocked_producer.md), which is fixed.
One `exp` for each commit. A burst from rest takes up to seven more round trips to reach the full window.
