# A torn trailer and one flipped bit lost a whole frame

**Found by:** the log's simulator, in 3 of 18,600 seeds. It was then made to avoid the case.

**How it showed:** A node marked every stream lost. If it had the last good copy of a later batch, that stream stalled.

**Cause:** A power loss can tear a write in its trailer alone. The next run accepted that frame, and started a new segment, so no
copy of its trailer existed anywhere. Its one checksum then failed on any flipped bit.

**Fix:** The next run writes such a frame again, under the same number, at the start of its new segment. A replay takes the first
sound one of the two. The simulator damages such frames again.

**Test:** `JournalTest.AFrameThatWasTornInItsTrailerAloneOutlivesAFlippedBit`.

**Cost:** One more write at such a start, and at the first after the first release. The format is the same, and earlier releases
skip the repeat.

**What was weighed:** Dropping the frame as torn would lose acknowledged rounds whenever damage hits the last trailer. Rewriting
the trailer in place touches a block with records. A full segment's last frame still has one trailer, so it takes damage in two
places to lose it.
