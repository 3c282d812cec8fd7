# A node that went back to 0.2.0 made openings fail

**Found by:** a model that wrote none of the code, testing operators' tools.

**How it showed, and why:** It was `failing`, yet 30 of 40 openings of an existing `ensemble` stream failed. The client took that node's refusal for the cluster's.

**Fix:** `Welcome` gives the versions of the node's program and of its cluster. A client asks no node whose program is older than any other's cluster. Until half of its links have answered or failed, it asks no older program at all.

**Not chosen:** Asking a second node after any refusal. Each node judges a user's room by itself, so that would let openings pass limits.

**Test:** `tests/bugs/fixed/an_old_node_refuses_no_stream_that_the_others_have.py`.

**Cost:** Two fields. On a cluster of an earlier release, a new client's first request waits for half of its greetings.
