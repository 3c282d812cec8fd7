# A lagging replica brought a position to another history

**Found by:** the fixer of [another history's cursor](bug-a_dropped_historys_cursor_hides_no_kept_shot.md), by reading. It was then reproduced in the log's simulator, not on real nodes.

**How it showed:** One replica of three had missed rounds 7 to 63, but heard that they were read. The other two went back to round 7, and took other rounds up to 70. After its return and
`recover`, all three had the cursor at 63, and had discarded rounds that nobody had read.

**Cause:** A position has no mark, and the replica's log was a prefix of both histories. It took a position past its committed rounds from a `Release`, from the `SaveCursor` of a consumer of 0.2.0,
which names no mark, or from one whose mark lay in its uncommitted tail.

**Fix:** A replica with peers takes a client's cursor or release only once it has committed the rounds before it. Until then it doesn't answer, and asks a peer for a copy.

**What failed:**

- Only ignoring them. A save that overtook its `Commit` left the replica with the release but not the cursor for 2 s, which failed 6 of 6,000 seeds of `Simulation.AgreesAgainAfterMostDisksGoBack`,
  2322 first. A release past a replica's cursor now makes it ask for a copy too, and 8,000 seeds pass.
- Committing up to the consumer's mark passed the new tests. But a commit also clears what the replica knows of old disks, which might hide a loss, so it was taken out.

**Tests:** `LaggingReplica.BringsNo*`, three of them, each seen failing without the fix. `Restore.AReleaseWhoseCursorIsLostEverywhereIsReportedAndBecomesTheCursor` now lets its replica commit before it sends the release.

**Cost:** A save waits until a majority knows that its rounds are committed. One that overtakes that news is sent again after 100 ms. Appends are untouched.

**Left open at first:** A replica with a full disk still took its peers' position. That was [fixed later](bug-a_full_replica_brings_no_position_to_another_history.md).
