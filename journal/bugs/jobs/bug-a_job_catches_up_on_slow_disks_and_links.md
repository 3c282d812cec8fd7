# A job on slow disks and full links might not catch up

**Found by:** a model that wrote none of the code, testing the writer's window.

**How it showed, and why:** After a power loss of 75 s, with syncs of 1.5 s and links of twice the load, generators took streams from each other
again and again, and the lag grew. On a full link a generator's reports waited behind its rounds and came seconds apart, so its streams
looked vacant. Each takeover sent a tail several times, which delayed more reports.

**Fix:** While a client's report is overdue, whatever its connection delivers counts as use of the job streams that it spoke of in the last 10 s.
The finder's script, which allows 30 s, was 4 to 12 s behind in nine runs on a loaded machine, and 4 s in its control. Beside those,
four runs without the fix were 5, 8, 11 and 54 s behind. Their generators bid for 110, 117, 151 and 219 streams, against 110 in each of the seven
runs with it that were counted.

**What failed:** [The window's stretch](../clients/bug-slow_disks_hold_back_no_clocked_producer.md) was blamed first. Cut from 2 s to 1 s, one of three runs collapsed. With the first
append left unstretched too, one of three did again. Both changes stay.

**Test:** `JobOnSlowLinks.CatchesUpWithNoStreamTakenFromALiveGenerator`, seen failing without the fix. `StillMovesTheStreamsOfAMachineThatIsCutOff` guards the other side.

**Cost:** A client's message about a stream takes one more look-up. A stream that a generator gives up behind a full link may stay untaken for up to 10 s.
A stopped generator's streams were bid for after 1.1 to 1.2 s, and those of a stopped or killed machine after 0.9 s, as before.
