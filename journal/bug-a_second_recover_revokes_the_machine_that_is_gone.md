# A repeated `recover --gone` revokes nothing

**Open.** A model that wrote none of the code found it, testing [the revocation](bug-one_recover_keeps_a_move_that_only_a_journal_has.md). Earlier releases' `recover` never revoked.

**How it shows, and why:** If the first run ends between its rebuild and the revocation, the machine is no member any more, so the second run passes over it. Its certificate still opens etcd. `machine remove ID` revokes it.

**What a fix needs:** `recover` would count as work each id of `--gone` that has a certificate which isn't revoked. It was found too late to be built and tested.

**Test:** `tests/bugs/open/a_second_recover_revokes_the_machine_that_is_gone.py`.
