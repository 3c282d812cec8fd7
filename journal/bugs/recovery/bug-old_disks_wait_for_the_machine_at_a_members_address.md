# Old disks with their old cluster file refused the machine that knew their age

**Found by:** a model that wrote none of the code, testing leads from the journal.

**How it showed, and why:** With credentials, two restored nodes went on from shot 10 of 20 beside a newer machine that had all 20, and `recover` saw no work. They heard a node outside their catalog only if their file listed it.

**Fix:** They hear any node whose certificate is signed and not revoked, unless they know that it was removed. It may only send heartbeats and ask for etcd's report. So it can expose an old disk, but never vouch for one.

**Test:** `test_a_machine_that_their_file_lacks_tells_old_disks_their_age`.

**Cost:** A machine that release 0.2.0 removed, and so left no record of, may do the same until its certificate is revoked. Such disks still resume while that machine is silent, since nothing that they have names it.
