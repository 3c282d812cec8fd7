# A larger reserve stopped an upgraded node on a nearly full disk

**Found by:** a model that wrote none of the code, testing [the journal's reserve](../log/bug-a_full_journal_frees_what_is_deleted.md).

**How it showed, and why:** With 50 MiB free, the node waited for 64 more before any write, so its rounds couldn't be read.

**Fix:** The further 64 MiB are taken only while 256 are free.

**Test:** The finder's script, which needs a file system of its own.

**Cost:** None.
