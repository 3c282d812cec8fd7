# `recover --gone` revoked too much, or said too little

**Found by** two models that wrote none of the code, testing [the repeated revocation](bug-a_second_recover_revokes_the_machine_that_is_gone.md), which caused both.

**How it showed, and why.** That fix took any id of `--gone` with a working certificate for an interrupted run's. On a healthy cluster it revoked an unlisted spare's and restarted etcd, though `recover` promises to change nothing there.
And it passed over an id that some node's file lists in silence, so the operator took that certificate for revoked.

**Fix.** Beside a healthy cluster, `recover` revokes only for a machine that the catalog has removed, as an interrupted run leaves it. Of every other working certificate it says that it stays valid, and that `machine remove` revokes it.

**Cost.** If old disks resume by themselves, a machine that came and went since the backup looks just like a spare, so it takes that second command.

**Tests:** the script of this name, and `recover_revokes_a_gone_machine_or_says_why_not`. Both failed without the fix.
