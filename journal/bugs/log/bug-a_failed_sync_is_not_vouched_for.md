# A node could vouch for a write whose sync had failed

**Found by:** the authors, reading what Linux promises. It was fixed then, with no test.

**How it showed:** Without direct I/O, a failed sync leaves its pages in the cache, marked as written. The node exits, starts again, replays
them, and acknowledges rounds that the next power loss takes.

**Fix:** A start drops each segment from the cache before it reads it.

**Test:** `test_a_restarted_node_vouches_for_no_write_whose_sync_failed`. A preloaded library plays the cache, so no real device's failure is checked.

**Cost:** A start reads the journal from the disk.
