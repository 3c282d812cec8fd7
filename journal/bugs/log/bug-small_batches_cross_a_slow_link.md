# A backlog on a client's slow link stalled its streams, and got a live shot sealed

**Found by:** the authors, once, on 2 Mbit/s. Two models that wrote none of the code, testing clients and checking a record of their
requests, showed it in two more ways.

**How it showed:** With five nodes and 2 Mbit/s, a burst of 10 MB got no acknowledgement for three minutes, with the link full. On
10 Mbit/s with a round trip of 300 ms, a script gave up its shots after 10 s without one. And a producer that rested in mid-shot was
sealed while two other streams of its client sent a backlog.

**Cause:** A writer's signs of life were empty appends, which wait behind rounds. So the nodes took it for silent, and sealed or fenced
it. A fenced writer sent its window again, behind the 8 MiB for each replica that it had queued under its old epoch, and was fenced again
before that got through. Appends of 512 KB, and a megabyte in each socket, kept even urgent messages waiting for over 10 s.

**Fix:** Each sign of life comes with a `Commit`, which passes rounds, and counts as hearing the writer. `SendQueue` drops the appends of a
pass that their writer has given up. Appends have about 64 KB, and a caller's socket takes 128 KB that it hasn't sent.

**Test:** `SilentWriter.OneWhoseCommitsAloneGetThroughIsNotSealed`, `CoreTest.ARestingWritersSignOfLifePassesQueuedRounds`,
`CoreTest.AWriterThatGoesBackWaitsBehindNoneOfItsOwnRounds`.

**Cost:** One small message more for each probe and keep-alive. A backlog goes in more appends and writes. No message changes.

**Measured:** 5 MB over 2 Mbit/s, one run each, sampled every 5 s on one shared machine. With five nodes it took 106 s, about what five copies
need, and no sample was without progress. With three, acknowledgements stood still for one sample.

**A wrong guess:** That switching to and from a relay reordered the appends. Nothing about relays was changed.
