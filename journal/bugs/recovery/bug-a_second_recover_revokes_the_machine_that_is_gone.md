# A repeated `recover --gone` revoked nothing

**Found by** a model that wrote none of the code, testing [the revocation](bug-one_recover_keeps_a_move_that_only_a_journal_has.md). Earlier releases' `recover` never revoked.

**How it showed, and why.** If the first run ended between its rebuild and the revocation, the machine was no member any more, so the second run passed over it. Its certificate still opened etcd.

**Fix.** `recover` counts as work each id of `--gone` whose certificate still works, unless the caller's cluster file or a running node's lists it, since it may have been added after the backup.

**What failed.** The first version trusted the caller's file alone. With an old one it revoked a running machine, as `recover_revokes_no_machine_that_running_nodes_have_in_their_file` shows.

**Test:** the script of this name, which failed without the fix.

**Cost:** none measured. It isn't on a round's path.
