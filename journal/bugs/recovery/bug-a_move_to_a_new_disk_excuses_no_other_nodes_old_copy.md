# A move to a new disk excused another node's old copy

**Found by:** a model that wrote none of the code, testing [the wait of copied disks](bug-an_old_copy_and_an_absent_peer_lose_no_round.md).

**How it shows:** One node of three is put back to an old copy, a second has its intact files copied to a new disk, and the third is down. The stream goes on from shot 10 of 20.

**Cause:** A majority of copies is taken for a restore. The second node's files are just those of its backup, so nothing tells the two apart.

**Fix:** That rule is gone, with all that served it: the count of copies, the files' birth times, and the memory of who was restored together. A copy now excuses nothing, so a false alarm costs only a wait.
Four earlier losses had come from the same rule, and each had been met by narrowing it.

**Tests:** The script, `Misgivings.AMoveToANewDiskExcusesNoCopy`, and `test_a_majority_of_copies_goes_on_only_by_recover`.
Tests that need two histories now hide that their disks are copies, as a rollback of whole disks does.

**Cost:** A restore that lacks a replica, or has an empty disk for one, needs `seamgrid recover --yes`. One of all the nodes still needs nothing.
