# A run that lost power kept its streams

**Found by** a model that wrote none of the code, checking clients' records. After a sweep's machine lost power, the next run left its streams and tallies on the cluster, and said nothing.

**Cause.** A run counted as alive while any node listed its connection, which lasts until the node's kernel gives up.

**Fix.** A run notes which lock it held: its directory's inode and file system. Whoever holds that lock knows that the run is dead. Without that proof [the streams stay](bug-a_clone_spares_a_run_that_no_node_hears.md).
The inode alone wouldn't do, since snapshots keep it, and some file systems have no locks. Timing connections out would drop clients that are only paused.

**Cost.** A copy of a whole disk had the same lock, [so it now covers the boot](bug-a_clone_spares_a_run_that_no_node_hears.md).

**Test.** `KilledRun.ItsLockShowsItDeadThoughANodeStillListsIt`.
