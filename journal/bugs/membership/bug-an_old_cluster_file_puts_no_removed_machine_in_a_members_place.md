# With an old cluster file, `recover` put a removed machine in a member's place

**Found by:** a model that wrote none of the code, testing the operator's tools. [An earlier fix](../recovery/bug-recover_ends_though_old_disks_resumed_with_a_replaced_machine.md) caused it; 0.2.0 did the same only if the catalog needed rebuilding.

**How it showed, and why:** A replaced machine still ran, and its successor was briefly down with a stream's only whole copy. `recover --yes`, given the file from before, said "Node 4 takes the
place of node 5", and 20 of 30 acknowledged shots were gone. It took any running machine that only the file names for one that came after the disks were copied. Both kinds follow
the catalog without being members, so their answers are alike.

**Fix:** The catalog keeps the ids of the machines that have left, and none of those takes a member's place. Release 0.2.0 recorded no removals, so a machine that runs it is no reason to rebuild a sound catalog.

**Test:** `test_an_old_cluster_file_puts_no_removed_machine_in_a_members_place`, which fails without the fix, and `Recovery.PutsNoRemovedMachineInAMembersPlace`. The newcomer in
`Recovery.RebuildsASoundCatalogOnlyIfAStreamWaitsForAMachineThatWasReplaced` now gives its id, as this release's nodes do.

**What failed:** Going by the id alone. A model that wrote none of the code, testing the fix, showed [two bugs](../upgrades/bug-a_machine_removed_before_the_upgrade_swaps_no_member.md) of that.

**Cost:** A field is appended to the catalog and its metadata.
