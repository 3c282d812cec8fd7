# A move could hold up its stream for 150 ms

**Found by:** a test of the cluster's simulator, which passed by the luck of its seed until another fix changed the order of its messages.

**How it showed:** A dead machine's streams moved, and one lagged by over 150 ms in 9 seeds of 24.

**Cause:** One replica learned of the move before the others, and sent the writer on to the new placement. The others ignored its bids
until their catalogs or the next gossip told them.

**Fix:** A replica that gets a request under a later placement asks its peers at once. No seed of the 24 now lags over 64 ms.

**Test:** `Cells.StreamsOutliveMostOfTheirCellIfItsMachinesDieOneAtATime`, unchanged.

**Cost:** At most one more round of gossip for each replica and 150 ms of such requests.

**Why the replicas hadn't heard:** A newcomer from another cell has never heard from them, so it takes those links for cut, and announces the move through a neighbour that doesn't know them.
Sending that word directly too also ended the stall, and was dropped: with the fix above, 24 seeds had the same lags without it.
