# A producer whose whole stream a restore had taken waited for ever

**Found by:** `scripts/faults restores`, seeds 1041 and 1047.

**How it showed:** A stream was opened after the copies were made. After they were put back, with or without `recover`, every node served, and its producer got neither an
acknowledgement nor an error.

**Cause:** A node said that a stream had gone only if its catalog proved a deletion. An id past the catalog's revision, or in a gap that a recovery left, proves none.

**Fix:** The node reads the catalog afresh. The client had the stream before it asked, so if that lacks it, it has gone, and the client gets "it was deleted". No node discards anything for that.

**Test:** `test_a_producer_whose_whole_stream_a_restore_took_is_told`.

**Cost:** If a later `recover` brings the stream back from an absent node, its clients must open it again.
