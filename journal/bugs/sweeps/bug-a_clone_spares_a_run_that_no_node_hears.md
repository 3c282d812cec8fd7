# A clone of a disk deleted a running sweep's streams

**Found by** the author of an earlier fix, who listed it as left over. [A lock had come to prove a run dead](bug-a_run_collects_the_streams_of_one_that_died_cut_off.md), even while nodes heard from it.

**Cause.** The lock was named by its file system and inode, which a clone keeps.

**First fix.** The lock is named by the kernel's boot, the device and the inode, so only holders that really exclude each other agree. Without that proof, 0.4.0 let the nodes' connections decide.
So a clone still deleted the streams of an original that no node heard from. The original then named its deleted streams, saved what it had counted, and ended with status 1.

**Why no rule could mend that.** A clone sees the same disk and the same cluster as the original would after a reboot. On that one view, a run had to delete the streams for one promise, and spare them for the other.

| Option | Verdict |
|---|---|
| Wait for the original | It may be paused or cut off for any time. |
| Compare the hardware | A clone may boot on the same machine, and a real successor on another, as over NFS. |
| Count the last tallies without proof, and only spare the streams | Reading a cursor opens the stream's consumer, which may be a live run's. |
| Delete only with the lock's proof, and point to `stream delete` | Each reboot would cost a command for each stream, and the shots in their cursors. After a full disk those may be hours. |
| **Delete only with the lock's proof, or on the user's word** | Chosen. A leak is better than a loss, and one flag ends the leak. |

**Fix.** Without the lock's proof, a sweep leaves the streams, and prints `--ended TAG`. With that flag it counts their last shots and deletes them. The tag is random, so a command that is kept in a script vouches for no later run.
The test of the directory's inode and the second look at the run's end are gone.

**Tests.** `KilledRun.WithoutItsLockNothingIsTouchedUntilTheUserSaysThatItHasEnded`, the first two of `test_others_runs.py`, and `tests/bugs/fixed/a_clone_spares_a_run_that_no_node_hears.py`. They stand in for a clone by another boot id, and locks that always succeed.

**Cost.** After a reboot, from another machine, on a file system without locks, or after a run of 0.3.0 or earlier, a killed run's streams count against their user's limits until she gives the flag.
