# With many streams, a cluster still stayed behind after an outage

**Found by:** a model that wrote none of the code, testing the core on capped links.

**How it showed, and why:** 400 streams on links of twice their load never caught up after 15 s without power, and 2,000 resting
streams kept five nodes from serving (`resting_streams_block_no_restart`). Counting bytes by kind of message showed three loops.
Each replica that couldn't vote asked every peer every 150 ms, and each answer carried a cursor: 35 of 47 MB/s. Those answers also
moved the goal of a replica that was copying. And gossip that came late always seemed to lack a busy consumer's cursor. It was
answered with one, which came late and was answered too, so the chains never ended: gossip rose from 1 to 17 MB/s.

**Fix:** A busy connection leaves out a repeated message while its like waits. A replica that copies from voters asks again only
every 10 s. A cursor goes only to a replica that hasn't heard its consumer for 2 s, and is never answered with another. Timeouts
that double were considered, but any cap on them fails at some number of streams.

**Test:** `SlowLinks.ReplicasDoNotChaseABusyConsumersCursor`, `SlowLinks.ANodeThatCopiesAStreamSeldomAsksAboutIt`,
`Channel.QueuesEachCursorOnceOnABusyLink`, `RepeatLimit.*`.
The last two fail with the limit undone. They passed with it undone only between nodes, so `RepeatLimit.HoldsOnABusyLinkToAPeer` was added, which fails then.

**Cost:** A replica that misses a cursor gets it from its peers up to 2 s later.

## Other loads and links

Five nodes in network namespaces on one busy machine, with d=15 streams. Each link was capped at twice what it carried without a fault.
The times run from the fault's end until the streams were 2 s behind on average and 4 s at worst, with all nodes serving. One run each.

| Load | Links, MB/s | Fault | Caught up after |
|---|---|---|---|
| A job of 400 streams at 300 rounds/s, before the fix | 9.9 | All killed for 15 s | Not in 94 s |
| The same, after | 7.9 | All killed for 15 s | 39 s |
| A job of 1,000 at 60 | 10.6 | All killed for 15 s; one wiped | 27 s; 9 s |
| A job of 50 at 300 | 1.5 | All killed for 15 s; two cut off for 20 s; one wiped; all killed for 40 s | 22 s; 4 s; 8 s; 71 s |
| A sweep of 200 at 600 | 6.9, and 34 for the client | All killed for 15 s; the client cut off for 15 s; paused for 10 s; two nodes paused for 15 s | 52 s; 56 s; 17 s; 4 s |
| A job of 90 at 1,500, on nine nodes with `replicas = 3`, after [the next fix](../membership/bug-cells_clear_a_burst.md) | 2.8, which is 2.5 times | All killed for 15 s | 43 s |

The fix also ends `a_wiped_node_with_many_streams_becomes_whole`, in which one restarted node never voted again.
