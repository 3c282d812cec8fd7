# A late disk's revocation was lost when its id had been used again

**Found by:** a model that wrote none of the code, testing the operator's tools. No release had it.

**How it showed, and why:** A node missed `recover`, and alone knew that node 3's certificate was revoked. The recovered cluster added another node 3, which was down when
the first returned. [A member may be using that very certificate](bug-a_late_disks_revocation_holds_while_a_new_member_is_down.md), so the revocation was left
out, and then forgotten with the node's copy. The removed machine's certificate was admitted for good. `recover` dropped such revocations too.

**Fix:** What can't be decided is kept in the catalog, as a deferred revocation. The member with that id makes it final if its own certificate is another, and any
node does once the id is no member's. Both wait until no former machine is left in etcd, which may need its vote to remove it.

**Test:** `test_a_late_disks_revocation_holds_though_its_id_is_used_again`, which fails without the fix, and `Rebuild.DefersARevocationUntilItCanShutNoMemberOut`.

**Cost:** A field is appended to the catalog and its metadata. The certificate is admitted until that member returns or is removed.
