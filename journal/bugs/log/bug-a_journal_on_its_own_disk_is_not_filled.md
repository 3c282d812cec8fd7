# A journal on a disk of its own filled it

**Found by:** a model that wrote none of the code, following the journal's stated limits.

**How it showed, and why:** Two unread streams filled a `journal/` of 900 MiB to its last byte. The node measured only its data directory's disk.

**Fix:** It goes by the fuller of the two.

**Test:** `test_unread_rounds_are_refused_before_they_fill_the_journals_own_disk`.

**Cost:** One more system call twice a second, off the loop.
