# A node that had written its removed files again took them for copies

**Found by:** a model that wrote none of the code, testing the log.

**How it showed:** Something emptied a running node's `journal/`, and the node put its segments back. After a later power loss, it and one other node of three waited for `recover`.

**Cause:** `journal/mark` was written only at the start, and a journal without its mark counts as a copy.

**Fix:** The check that puts segments back, once a second, also writes a missing or damaged mark again.

**Not chosen:** Trusting a damaged mark at the start. It may be a copy's, and waiting loses nothing. So damage in a run's last second, or while the node is down, still costs that wait.

**Tests:** The script, and `FileDiskTest.PutsBackItsMarkSoAsNotToPassForACopy`.

**Cost:** The disk's thread reads one small file each second.
