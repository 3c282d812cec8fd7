# A full disk on the first node kept a cluster from starting

**Found by:** a model that wrote none of the code, testing operators' tools.

**How it showed, and why:** The Slurm script requeued after five waits. All nodes kept choosing the first as the founder, though its etcd couldn't start.

**Fix:** After three failures the next node has a turn. A count only grows, and only by the node's own tries, so stale reports give no two nodes a turn at once.
A restart does clear it. Two may then found, but only one can gather the majority that creates the catalog, and the other now gives its etcd up.

**Tests:** `tests/bugs/fixed/slurm_starts_though_its_first_machines_disk_is_full.py`, and `MembershipRules.AFounder*`.

**Cost:** If the node with the oldest etcd loses its turn, it can join only with a newer one, and says so.
