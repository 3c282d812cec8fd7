# A backup that was unpacked over the data lost its rounds

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed:** A stream was deleted by mistake, and the backup was put back with `tar xf`, without emptying the directories. `recover` kept the stream with 0 of its 100 shots.

**Cause:** Each run starts a new segment, so the later ones stayed, and their record of the deletion was replayed.

**Fix:** The journal remembers its latest [birth mark](bug-an_old_copy_and_an_absent_peer_lose_no_round.md). A node that finds a copy of an earlier one refuses to start, and says what to do.

**Not chosen:** Setting the later segments aside. etcd's files are mixed too.

**Test:** `test_a_backup_over_later_files_is_refused`.

**Cost:** One such node of many used to catch up by itself, and now waits for its operator.

**Left open:** Backups of earlier releases have no mark, and one of a running node shows only if the node has started again since.
