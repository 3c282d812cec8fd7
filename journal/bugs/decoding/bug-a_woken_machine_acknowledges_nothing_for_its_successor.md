# A replaced machine acknowledged rounds while its successor was paused

**Found by:** its authors, following a lead. Earlier tries had used a stream from before the replacement, whose incarnations void the old machine's votes.

**How it showed, and why:** A hung machine's host name went to another. The first woke while the second was paused, so nobody could show it a twin. It followed the catalog, and voted on a new stream.
A client with the stale name had 20 shots acknowledged by it and one other node. Once that one died, the stream began again from nothing in one run of two.

**Fix:** Only a node itself adds a member of etcd at its address. So one that finds a voter there which it didn't add ends, before it follows the catalog again.

**Test:** `tests/bugs/fixed/a_woken_machine_acknowledges_nothing_for_its_successor.py`. It costs nothing.

That missed a machine whose node is restarted meanwhile, or had no vote in etcd. [A second fix](bug-a_restarted_machine_acknowledges_nothing_for_its_successor.md) covers those.
