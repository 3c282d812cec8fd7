# A user with one stream got less of the cluster than one with many

**Found by:** reading. The manual promised as much, and a measurement on another page gave half.

**How it showed, and why:** On three simulated nodes of two units, one clocked stream got 1.39 units beside forty that got 4.35. A window could go to a lender only at the moment
that it was cut. Windows are cut in bursts, so most found the lenders full, and then waited at home while her share there went to the rival. And a lender got only 5 ms of work
for each unit, which is a single long window for several units.

**Fix:** For streams with a clock. While users compete for a node, a window that waits there goes to a lender as soon as that has room. A lender has room for a window on each unit.
The simulated stream now gets 2.40 beside 3.23. On three real nodes of one unit, on a busy machine, it got 0.50 and 0.40 of the forty's time before, and 0.87 and 0.83 after.

Giving lenders two or three times the work didn't close the rest of the gap. Lending waiting windows without a rival too raised a lone stream's throughput, which isn't a matter of shares, so we left that out.
The first simulations misled us: their units were hundreds of times slower than a new decoder guesses, so each move between nodes stalled the stream.

**Tests:** `Shares.OneStreamGetsItsPartOfEveryMachineBesideForty`, `SchedulerTest.WindowsThatWaitAtHomeGoToALenderThatHasRoomAgain` and `LongWindowsReachAllOfALendersUnits`.

**Cost:** While two users' work waits, each turn of the scheduler looks at the next window of those who have few streams, and more windows cross the network.

## Without a clock

**How it showed, and why:** Such a stream never borrowed. On three real nodes of one unit it got 0.31 cores beside twelve that got 1.32, which is about half of one node against the other two and a half.
In the simulator it got 0.94 of six units beside forty.

**Fix:** While users compete for a node, its windows go to lenders too. The lender keeps them in the background, and they are late only after bulk work's timeout. The borrower counts their room apart,
so they take none from a clock's. The simulated stream now gets 2.83 beside 2.88, and the real one 0.98, 0.90 and 0.98 of the twelve's time. Twice the room gained nothing.
Beside a rival, and through two pauses and a kill of nodes, a seeded sweep counted the same errors as it did alone.

**Tests:** `Shares.OneUnclockedStreamGetsAsMuchAsForty`, `SchedulerTest.WindowsWithoutAClockGoToALenderOnlyBesideARival`, `LenderTest.RunsAWindowWithoutAClockInTheBackground`
and `Borrower.KeepsRoomForClocksBesideWindowsWithoutOne`. Each fails without the fix.

**Cost:** Two users with few streams each can make full nodes swap windows, and send each other models. In the simulator, which charges no CPU for that, three streams against three got as much as before.
A window on a paused lender waits a quarter of a second or more. A lender of 0.2.0 runs such windows as if they had a clock, within their user's share.

## Left open

Past five nodes, [one stream still gets less](bug-one_stream_gets_as_much_as_many_on_nine_nodes.md).
