# A flipped bit in the last write passed for a tear

**Found by:** a model that wrote none of the code, following the log's stated limits.

**How it showed:** Two nodes acknowledged 200 shots and lost power. One bit of those flipped on one, which started beside the third. The
stream went on from shot 10 of 210.

**Cause:** A last frame with bad batches was dropped as torn, and the disk then counted as whole.

**Fix:** Nobody is told of what only the last frame holds. A replica answers once the next frame is synced too, and the journal writes an empty one if need be.
So a bad last frame was never relied on, whatever made it bad, and an earlier one is known to be damaged.

No test of the frame itself can do that. A power loss may leave any of its sectors as they were before, and so may a disk that loses a synced block.

**What failed:**

| Try | Result |
|---|---|
| Wait after every bad last frame that has its trailer | Real tears look so too. 11 of 600 seeds of `Simulation.KeepsEveryPromise` didn't resume from a power loss with a minority gone for good. |
| Add 32 column sums, and wait if at most eight differ | It missed wider damage. A tester also tore a batch of quiet rounds, which changed few sums, and the stream waited. Excusing blank sectors then missed a cleared bit. |

Not built: a receipt that isn't synced before the answer. It would outlast a killed process, but not the power loss that it is for.

**Tests:** `Misgivings.ABadBatch*`, `SoDoesOneWhoseWholeFrameIsLost` and `TheJournalsLastFrameHoldsNothingThatWasAcknowledged`.

**Cost:** Each acknowledgement, saved cursor and step of an opening takes one more sync. A journal that isn't busy writes up to twice as many frames, the new ones mostly of 4 KiB.

**Left open:** Losing the last two frames or more, with nothing after them, is [a disk that went back](../recovery/bug-old_disks_resume_unnoticed.md).
