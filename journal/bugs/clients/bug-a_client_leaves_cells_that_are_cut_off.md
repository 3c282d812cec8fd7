# A client kept to cells that were cut off from the catalog

**Found by:** a model that wrote none of the code, testing the core.

**How it showed, and why:** Two cells of five reached their clients and no voter. A client of just those two asked them in turn until its time ran out, since it
looks further only when all its nodes are silent.

**Fix:** A node's `Load` says when it can't open streams, for want of a quorum or of room. Clients send the catalog's requests to other nodes, and greet the whole cluster
if they have none. A model is still fetched from any node, since only the cut-off cell may have it.

Going by "unavailable" answers needs no new field. But each takes 4 s to come, and an opening that uploads its model is several requests, none of which knows the others' answers.

**Test:** `Placement.AvoidsCellsThatOnlyClientsReach` and `Placement.AvoidsFullDisks`.

**Cost:** While the catalog has no quorum, a client that waits for it connects to every node. The fix needs new nodes and a new client.
