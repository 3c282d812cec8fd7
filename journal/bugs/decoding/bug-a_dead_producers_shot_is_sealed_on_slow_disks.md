# On slow disks, a dead producer's shot was never sealed

**Found by:** a model that wrote none of the code, testing the core.

**How it showed, and why:** With syncs of 2.6 s on all three nodes, producers that left in mid-shot had no seal after 120 s, so their
acknowledged rounds got no correction. A recovery coordinator needs two rounds of up to two syncs each, and was dropped after 5 s.
The next began again. 0.2.0 does the same.

**Fix:** A coordinator that follows one that ran out of time gets twice as long, up to a day. It isn't simply kept for as long as
it takes, since it acts on a majority's word that the writer is silent, and that word ages. The finder's case is now sealed after 18 to
29 s, in five runs.

**Test:** `SilentWriter.ItsShotIsSealedOnDisksThatTakeSecondsToSync`, seen failing without the fix.

**Cost:** None on sound disks.

The doubling first stopped at 80 s. With syncs of a minute, the simulator then had no seal after an hour: `SilentWriter.ItsShotIsSealedOnDisksThatTakeAMinuteToSync`.
