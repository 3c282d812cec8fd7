# Locks ignored the rules of shared file systems

**Found by:** a model that wrote none of the code, reading flock(2) beside it.

**How it showed, and why:** NFS grants an exclusive lock only on a file that is open for writing. A `.sweep-lock` that a colleague's killed run had left could only be read,
so every later sweep failed. Where there are no locks, as on NFS without its lock service, any sweep failed.

**Fix:** `take_lock` tells a busy lock from one that the file system lacks, and each user of a lock decides:

| Lock | Before | Now |
|---|---|---|
| A sweep's directory | As above. | It shares the left lock, which keeps its owner out, and locks `.sweep-lock+`. Without locks it runs, and warns. |
| The cluster file | Opened for reading, so on NFS two commands weren't kept apart, and nothing said so. | Opened for writing where we may. |
| The model cache | Without locks it was never read. | It is read. Its files have checksums. |
| A node's directory | Without locks: a wait, and then "another node is using". | Refused at once, with the cause. Two nodes would spoil it, and etcd needs locks too. |
| etcd's sockets in `/tmp` | Without locks, abandoned ones stay. | The same. |

**What was weighed:** Removing the left lock once a shared lock shows that it is free. Two sweeps can both see that, and the second then removes the first's new lock.
A lock file that anyone may write would not help with those that earlier releases leave.

**Tests:** `tests/sweep/test_shared_file_systems.py`, with a stand-in for flock(2). No real NFS was at hand.

**A node's lock:** On NFS, a lock on a directory keeps out only its own machine's processes, so two nodes could spoil one. A node now also locks the file `control/lock`.
It keeps the directory's lock, which is all that earlier releases look at. `test_on_nfs_another_machine_gets_no_running_nodes_directory` shows it.
