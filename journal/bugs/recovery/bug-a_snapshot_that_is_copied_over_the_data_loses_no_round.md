# Files that were copied back in place passed for the originals

**Found by:** a model that wrote none of the code, testing [the wait of copied disks](bug-an_old_copy_and_an_absent_peer_lose_no_round.md).

**How it showed:** `cp -aT` put a running node's copy back over its directory while the other holder of ten shots was down. The stream went on from shot 10 of 20.

**Cause:** A copy was known by a file that held its own birth time. Writing the same bytes into the same file changes neither.

**Fix:** A journal vouches for itself only if the node was the last to change it. A write sets a file's times of modification and of change alike, and no program can set the latter.
So a copy that keeps times leaves them apart in the last segment. One that doesn't keep them gives `journal/mark` another time than it holds. A mark that the journal remembers and that is gone counts too.
Birth times now only [tell a restore from a `chmod`](bug-a_chmod_excuses_no_other_nodes_old_copy.md).

**Not chosen:**

| Option | Why |
|---|---|
| Renew the birth time each second | It misses a younger copy, and an earlier release's. |
| Compare the segment's time of change with one in its last frame | A torn write after a pause, or a file server's clock, would make a power loss need an operator. |
| Check every segment | Deleting an `aside-*` changes the old ones for good. |

**Tests:** `CopyMarks.*`, and the script.

**Cost:** `chown`, `chmod` or a new link on a stopped node's last segment counts as a copy, so that node waits if too few others can vouch for it. Two syncs at each start.

**Left open:** A copy that keeps no times, and that skips the mark or is from before there was one.
