# `recover` put a wiped, removed machine in a member's place

**How it showed, and why:** With an old cluster file, `recover` swapped a member that was down for a removed machine that had been wiped and started again, and 20 of 30 acknowledged shots were gone.
[No disk](bug-a_machine_removed_before_the_upgrade_swaps_no_member.md) tells that machine from one that came after a backup. The earlier fixes all asked about the newcomer. The evidence is about the other machine.

| Option | Verdict |
|---|---|
| **Swap only on a flag that names the machine** | Passed over at first, since documented restores from before a replacement stop working as written. Added later: it is the only proof. |
| Date the cluster file | Not built. Files of earlier releases and edited ones have no date. |
| Leave the member in, and go on | Not built. The rebuild would make the removed machine a member again. |
| **Refuse while a running node knows better** | Chosen. |

**Fix:** A machine that left before a restore is in no running node's cluster file, and none has heard it since it started. If a node whose catalog has the machine says either, `recover` changes nothing. It asks for the present
file, or for those nodes to be restarted with this one.

**Tests:** `test_an_old_cluster_file_puts_no_wiped_machine_in_a_members_place`, which needs no earlier release, since a catalog without a quorum shows the same, and `Recovery.PutsNoWipedMachineInThePlaceOfAMemberThatARunningNodeKnows`.

**Cost:** A node's status has its file's ids. Nodes that were restored with their old files must be restarted with the present one.

**The flag:** If every node was started with the old file after the member fell silent, then disks, files and answers are those of a restore. Naming the swap in the plan left the loss to a careful reading. So `--yes` now refuses it, before it stops any etcd, unless `--gone` names the member. `test_recover_from_before_a_replacement_needs_no_machine_that_has_left` tries both.
