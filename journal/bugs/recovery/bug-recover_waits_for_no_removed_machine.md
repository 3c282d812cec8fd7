# After a restore from before `machine remove`, streams wait for that machine

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** Of four nodes, one was removed after a backup, and two later lost their disks. `recover --yes` timed out waiting for the removed one, which the backup's catalog still had. Run again, it
exited 0 with "needs no recovery": no replica calls a stream in doubt while the silent one may be whole. Nothing said how to go on.

**Fixed:** `recover` fails while streams wait for a silent machine that the cluster file doesn't name. Each run says what to do: `--gone ID`. That takes the member out, and gives its streams to a new machine in the file, or else to the members.

It doesn't drop that machine by itself. The same disks, file and answers arise if the file is from before the machine was added, and the machine is merely down with the newest rounds. Neither the file
nor a member's record has a date to tell the two apart, and [a like guess](../membership/bug-an_old_cluster_file_puts_no_removed_machine_in_a_members_place.md) lost data.

**Test:** `test_recover_says_how_to_do_without_a_machine_that_was_removed_since`, which fails without the fix.

**Cost:** None.
