# A late disk's revocation is dropped while a newer member is down: not fixed

**Found by:** the fix's author by reading, and then a model that wrote none of the code, testing restores.

**How it showed, and why:** A revocation names only a serial number. So that [it shuts no member
out](bug-recover_shuts_no_member_out.md), a returning node first asks the members that it never knew for their certificates. If
one is down, it takes the cluster's catalog and forgets its revocations.

**Fix:** None yet. [The first fix](bug-a_late_disks_revocation_of_a_machine_holds.md) added the asking.

**Test:** `tests/bugs/open/a_late_disks_revocation_holds_while_a_new_member_is_down.py`.

**Cost:** None.

**Left open:** A revocation could name its node. Then only those of the catalog's own members need be left out, and nobody need be
asked.
