# A removed machine's open connection went on reading the catalog

**Found by:** a model that wrote none of the code, testing leads from the journal.

**How it showed, and why:** etcd reads its list of revoked certificates only when a connection opens.

**Fix:** After a revocation the voters restart their etcd, in order of id, each only while the others are a quorum. `machine remove` waits for that. If too few are up, they do it once enough are.

**Not chosen:** Passing etcd's connections through the node, which could then drop them. That would put a relay in the way of all Raft's traffic.

**Test:** `test_remove_revokes_the_certificate_in_use_and_closes_its_connections`.

**Cost:** With credentials, a removal takes a few seconds more, and openings pause for an election or two.
