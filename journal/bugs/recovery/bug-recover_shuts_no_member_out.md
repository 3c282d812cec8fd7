# `recover` kept a machine and revoked its certificate

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** After a restore from before `machine replace 0`, a late disk remembered that node 0's certificate was
revoked. `recover` kept node 0 as a member, merged the revocation in and founded etcd on node 0, which refused itself. The cluster
stayed without a quorum.

**Fix:** Neither `recover` nor a returning node takes machines' revocations from a copy that lacks one of the catalog's members.

**Test:** `Rebuild.RevokesNoMachineThatItKeeps`, seen failing without the fix.

**Cost:** A revocation names no node, so that copy's other revocations were left out too, until [a later fix](bug-a_late_disks_revocation_of_a_machine_holds.md).
