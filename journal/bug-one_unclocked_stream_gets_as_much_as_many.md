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

**Left open:** Shares are kept by each node, and a stream reaches only some nodes.

- A stream without a clock never borrows: one got 0.41 cores beside twelve that got 2.01. Its script is expected to fail. Borrowing would need the lender to keep the window in the background,
  and would make full nodes swap the windows of ordinary sweeps. That wasn't tried.
- A stream borrows from at most four machines, and only while it takes a quarter of its own. All its rounds pass through one node, so it can't have half of a cluster of any size.
