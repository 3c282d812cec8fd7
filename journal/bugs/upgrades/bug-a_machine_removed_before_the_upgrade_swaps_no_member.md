# A machine that 0.2.0 had removed still took a member's place

**Found by:** a model that wrote none of the code, testing [the fix to old cluster files](../membership/bug-an_old_cluster_file_puts_no_removed_machine_in_a_members_place.md).

**How it showed, and why:** 0.2.0 records no removals. Once the removed machine ran the new program, `recover` with the old file swapped it for a member that was down, and 20 of 30 acknowledged shots were gone.
The same fix also refused a new machine whose id had been used before the backup, so `recover` timed out (the finder's script is `recover_takes_a_machine_whose_id_was_used_before`). 0.2.0 has neither.

**Fix:** The machine's own disk counts too. One that has etcd's data, and is no member by its own catalog, has left. One that has no catalog may be new, whatever its id.

**Test:** `Recovery.PutsNoRemovedMachineInAMembersPlace`, with three more cases. Both scripts passed twice, and so did their controls, once.

**Cost:** None in speed.

**Left open at first:** A removed machine that was wiped looks exactly like one that came after a backup. That was [fixed later](bug-a_wiped_machine_of_the_second_release_swaps_no_member.md).
