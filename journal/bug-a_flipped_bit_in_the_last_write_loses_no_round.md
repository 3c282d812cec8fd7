# A flipped bit in the last write passed for a tear

**Found by:** a model that wrote none of the code, following the log's stated limits.

**How it showed:** Two nodes acknowledged 200 shots and lost power. One bit of those flipped on one, which started beside the third. The
stream went on from shot 10 of 210.

**Cause:** A last frame with bad batches was dropped as torn, and the disk then counted as whole.

**Fix:** A frame now carries 32 column sums. A sector that was never written changes most of them, whatever a reused segment held there, and a flipped bit
changes one. If at most eight differ, the frame may have been synced. The streams that its trailer names then wait as
[a copy's do](bug-an_old_copy_and_an_absent_peer_lose_no_round.md): for enough voters, for whole disks from all, or for `recover`. They aren't marked lost.

**What failed:** Waiting after every bad last frame that has its trailer. Real tears look so too, and 11 of 600 seeds of `Simulation.KeepsEveryPromise`
then didn't resume from a power loss with a minority gone for good. The 96 default seeds passed. At first any answer from all ended the wait, and a tester lost the rounds by starting the other holder empty.

A tester then tore a batch of quiet rounds, whose sector of nearly all zeros changed few sums, and the stream waited. So in a frame with a blank sector only
bits that were gained count as damage.

**Tests:** `Misgivings.ABadBatchInTheLastWriteWaitsForItsOtherHolder` and `JournalFormat.TellsFlippedBitsFromSectorsThatWereLeftOut`.

**Cost:** 72 bytes for each frame, and one more pass over it on the disk's thread. A tear can still wait, if a reused segment held nearly the same bytes there.

**Left open:** Wider damage to the last write, or its loss, is just what a tear leaves. So is a bit that is cleared among quiet rounds.
