# Messages went round links that were only full

**Found by:** a model that wrote none of the code, testing the core on capped links.

**How it showed, and why:** With `replicas = 3` on links of 2.5 times the load, a burst or an outage
(`cells_catch_up_after_a_power_loss`) cut throughput to under half of the load for good. A copy with a long tail took over 400 ms
to arrive, so its sender seemed silent and the link cut. Copies and promises then went through a third node, over two more full
links, and were asked for again. Those took 10 of 25 MB/s.

**Fix:** A peer is heard while part of a message arrives. Only heartbeats go round a link that worked within the last second.

**Test:** `SlowLinks.OnlyHeartbeatsGoRoundALinkThatStallsForASecond`, `SlowLinks.APeerWhoseLongMessageIsArrivingIsNotSilent`.
The second fails if the log ignores an arriving message, but passes if the node never tells it of one.
`Cells.ANodeWhoseLongFramesAreArrivingIsNotOutOfTouch` was added, which fails then.

**Cost:** Across a link that has just been cut, replicas copy from each other a second later. The first version also waited for a
peer that had just restarted, and failed `RejoinTest.HearsAPeerAcrossACutLinkBeforeItVotes`.
