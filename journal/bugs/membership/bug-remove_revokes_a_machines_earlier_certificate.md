# `machine remove` revoked another certificate than the machine's

**Found by:** a model that wrote none of the code, testing leads from the journal.

**How it showed, and why:** The operator had moved `node3.pem` to its machine, and a later command made a new one in its place. Only that was revoked, so the machine still opened etcd.

**Fix:** From cluster version 5, each node records its certificate's serial number in the catalog. `machine remove` revokes all that the node has used, and the folder's.

**Not chosen:** Asking the node, which may be dead.

**Test:** `test_remove_revokes_the_certificate_in_use_and_closes_its_connections`.

**Cost:** About 40 bytes of metadata for each certificate. In mid-upgrade, only the folder's is known.
