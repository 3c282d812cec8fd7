# A flipped bit in the last write passed for a tear

**Found by:** a model that wrote none of the code, following the log's stated limits.

**How it showed:** Two nodes acknowledged 200 shots and lost power. One bit of those flipped on one, which started beside the third. The
stream went on from shot 10 of 210.

**Cause:** A last frame with bad batches was dropped as torn, and the disk then counted as whole.

**Fix:** Its trailer still names the streams that it held. Those wait as [a copy's do](bug-an_old_copy_and_an_absent_peer_lose_no_round.md):
for enough voters, for answers from all, or for `recover`.

**Not chosen:** Calling the frame damaged if every sector was written. A reused segment hides unwritten sectors, so one power loss could mark
a majority lost.

**Test:** `Misgivings.ABadBatchInTheLastWriteWaitsForItsOtherHolder`.

**Cost:** A real tear that keeps a frame's end and loses its middle looks the same. If only a bare majority returns from that power loss,
the frame's streams wait for one more node or for `recover`.

**Left open:** A last write that vanishes with its trailer leaves no trace.
