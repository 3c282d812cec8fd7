# A move to a new disk excuses another node's old copy: not fixed

**Found by:** a model that wrote none of the code, testing [the wait of copied disks](bug-an_old_copy_and_an_absent_peer_lose_no_round.md).

**How it shows:** One node of three is put back to an old copy, a second has its intact files copied to a new disk, and the third is down. The stream goes on from shot 10 of 20.

**Cause:** A majority of copies is taken for a restore. The second node's files are just those of its backup, so nothing tells the two apart.

**Not tried:** Making every restored majority wait for the rest, or for `recover`. That would end this, and the rules that count copies, but changes how a cluster is restored.

**Test:** `tests/bugs/open/a_move_to_a_new_disk_excuses_no_other_nodes_old_copy.py`.
