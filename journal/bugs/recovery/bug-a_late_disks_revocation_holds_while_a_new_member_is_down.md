# A late disk's revocation was dropped while a newer member was down

**Found by:** the earlier fix's author by reading, and then a model that wrote none of the code, testing restores. No release had it.

**How it showed, and why:** A revocation named only a serial number. So that [it shut no member
out](bug-recover_shuts_no_member_out.md), a returning node [first asked](bug-a_late_disks_revocation_of_a_machine_holds.md) the members that it never knew for their certificates. If
one was down, it took the cluster's catalog and forgot its revocations. `recover` asked nobody, and dropped them likewise.

**Fix:** A revocation names its node, and holds whenever that node is no member. If it is one, the recovered history never removed it, or added
it again, and it may be using that very certificate. The revocation then holds only if the node shows another, or the late copy saw it come back.

**Test:** `Rebuild.KeepsARevocationThatIsKnownToBeNoMembers`, and `test_a_late_disks_revocation_holds_while_a_new_member_is_down`, which fails without the fix.

**Cost:** `Catalog::revoked_machines`, which no release has, holds a node's id beside each serial number.

**Unreleased builds:** A tester confirmed that a catalog in which a build from d8422ae to 0c6c235 stored a machine's revocation no longer opens. Neither release has that field.
