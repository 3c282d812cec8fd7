# A returning node forgot a machine's revocation if the cluster had grown

**Found by:** a model that wrote none of the code, testing restores and upgrades. No release had it.

**How it showed, and why:** A node missed `recover`, and alone knew that a removed machine's certificate was revoked. The cluster gained
a machine, the node returned, and that certificate was admitted everywhere. [An earlier fix](bug-recover_shuts_no_member_out.md) drops all of a copy's
revocations if the catalog has a member that the copy lacks, since one of them may be that member's.

**Fix:** Each node reports the serial number of its certificate. Before a node takes a rebuilt catalog, it asks the members for theirs, and
passes on every revocation that is no member's.

**Test:** `Rebuild.KeepsARevocationThatIsKnownToBeNoMembers`, seen failing without the fix.

**Cost:** A field is appended to `EtcdReport`. If a member that the copy lacked was silent just then, the revocations were still left out, until
[a later fix](bug-a_late_disks_revocation_holds_while_a_new_member_is_down.md).
