# A cluster with links to spare collapsed, and stayed behind

**Found by:** the authors, on five machines. A model that wrote none of the code then showed it in four ways on capped links, and
counted the bytes by kind of message.

**How it showed:** A job needed a third to a half of each link. After an outage, a wipe, faults of two nodes, or only a burst, it
saved less than its load for as long as it ran, with every link full.

**Cause:** Several loops in which a delay causes traffic. A writer's probes waited behind its client's other streams, so the nodes
fenced it, and it sent its tail again. Each repeated bid was answered with the whole tail. Twelve copies of 1 MB queued before the
heartbeats, timed out, and were fetched again. Cursors of 2 KB were sent again every 100 ms, and in all gossip. And streams that
faults had piled on one generator never went home while they were behind.

**Fix:** A writer isn't silent while its connection delivers, for up to 10 s. A connection leaves out twelve repeats of a promise
that it has written. `FetchPace` shrinks copies while answers are slow, and waits longer once one has come late. Cursors are sent
again ever less often, and gossip compares their versions. A stream that wouldn't catch up within 30 s goes home.

**Test:** `SilentWriter.OneThatWaitsBehindItsClientsOtherStreamsIsNotFencedForAWhile`, `SlowLinks.*`,
`Channel.QueuesEachTailOnceAndOnlyAFewWhileBidsAreRepeated`, `Takeovers.AStreamThatCannotCatchUpElsewhereGoesHomeOnce`.

**Cost:** The tail of a producer that was dropped, while its client goes on, may wait 10 s. After an outage a cursor may be saved
1 s later, and a lost promise comes again after 2 s. Copying starts with pieces of 128 KB. `Fetch` and `Gossip` have one more
field.

**What was tried first:** Only the first cure, and slower gossip. That passed three of the four scripts. After a minute of faults
on links of 14 MB/s, the job was 15 s behind and losing, also with streams going home. Of 65 MB/s, about 22 were appends, 15
copies, 12 promises, 4 gossip, 3 forwarded messages and 3 cursors. With all the cures it was never more than 3.5 s behind, and
under 2 s after the faults. That is one run each, on one shared machine.

**Not checked:** Separate machines, and the night's full load.
