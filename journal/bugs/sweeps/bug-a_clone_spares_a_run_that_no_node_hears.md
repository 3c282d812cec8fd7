# A clone of a disk deleted a running sweep's streams

**Found by** the author of an earlier fix, who listed it as left over. [A lock had come to prove a run dead](bug-a_run_collects_the_streams_of_one_that_died_cut_off.md), even while nodes heard from it.

**Cause.** The lock was named by its file system and inode, which a clone keeps.

**Fix.** It is named by the kernel's boot, the device and the inode, so only holders that really exclude each other agree. After a power loss the nodes' connections decide again. A run that finds one listed looks once more at its end.

**What remains.** If no node has a connection from the original, a clone still deletes its streams (`tests/bugs/open/a_clone_spares_a_run_that_no_node_hears.py`). It sees the same disk and the same cluster as the original would after a reboot, so no rule can tell them apart.

In one run, the original then named its deleted streams, saved what it had counted, and ended with status 1. So it loses the rest of its time, and its shots under way.

So on that one view, a run must delete the streams for one promise, and spare them for the other. None of these was built:

| Option | Why not |
|---|---|
| Wait for the original | It may be paused or cut off for any time. |
| Compare the hardware | A clone may boot on the same machine, and a real successor on another, as over NFS. |
| Delete only with the lock's proof | It would end this bug. But every power loss or reboot would then leave a run's streams and last tallies on the cluster, against its user's limits. |

**Tests.** The first two of `test_others_runs.py`. They stand in for a clone by another boot id, and locks that always succeed.

**Cost.** A short run just after a power loss may leave the old streams to the next, with a warning.
