# Any `consumer_stall` let a backlog pass `max_errors`

**Found by:** a model that wrote none of the code, testing the fixes.

**How it showed:** After a stall of 0.1 s, and a later outage of 60 s, a point had 1,798 errors for a limit of 400. Without the stall it had 426.

**Cause:** A stream sends only so far ahead of its corrections, but a stalled consumer's producer must go on. So an entry with a stall was exempt, and
for the whole run. Streams without a clock had the same exemption, in sweeps too.

**Fix:** A stream with a clock may be further ahead only during its stall, and by as long as that has lasted. One without is exempt only during its stall.
The same run then gave 428.

**Test:** `JobStream.AStallLetsNoBacklogPassMaxErrors`, which had 888 to 950 errors for 100, and `BatchSchedule.OnlyWhileItsConsumerStallsDoesAStreamRunAheadOfItsErrors`.

**Cost:** After a long stall, a stream with `max_errors` may wait for its consumer to catch up. Shots that are sent during a stall got [a fix of their own](bug-a_stalled_consumer_does_not_defeat_max_errors.md), which replaced these bounds.
