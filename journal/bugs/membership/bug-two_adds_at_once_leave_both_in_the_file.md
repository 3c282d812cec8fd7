# Of two additions at once, one could be missing from the cluster file

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed:** A node that was said to be in the file wasn't, and so couldn't start. A removed node could come back into the file.

**Cause:** A command wrote the members as of its own change, though it had since waited for the other nodes.

**Fix:** It locks the file, and reads the members and the file's other settings under the lock. NFS refuses such a lock on a file that is only read.
There, only the time between that read and the write is left to race in.

The same tester saw by reading that an absolute `credentials` path was made relative. It now stays as it was written.

**Tests:** `test_a_slow_addition_writes_the_present_members` and `ClusterFiles.KeepTheWayToTheCredentialsWhenTheNodesChange`.

**Cost:** A further read of the catalog for each write of the file.
