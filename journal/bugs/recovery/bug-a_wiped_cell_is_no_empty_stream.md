# A wiped cell served its streams as empty

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed:** With `replicas = 5`, five nodes of one cell came back with empty disks. All served, `recover` had nothing to
say, and a producer found no rounds.

**Cause:** An empty disk was known to be lost only if a peer remembered it, or a copy of the catalog lay beside it. A cell's nodes
are each other's only witnesses.

**Fix:** The catalog has `Member::is_new`, which founding and `machine add` set, and `recover` clears. An empty journal counts as
lost unless a catalog just read from etcd has the flag. The node syncs that it is new, clears the flag, and only then votes.

**Test:** `RejoinTest.DisksThatWereAllWipedMakeNoEmptyStream`, `Recovery.NoMemberIsNewAfterIt`.

**Cost:** A node's first start takes one more sync and one transaction; not measured. A member's record has one more field. An
older node that rewrites it drops the flag, and the new machine then counts as wiped, which is safe.
