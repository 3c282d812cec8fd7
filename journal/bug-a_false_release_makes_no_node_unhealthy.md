# A client that lies about its own stream makes every replica `catching_up`: not fixed

**Found by:** a model that wrote none of the code, fuzzing clients' frames.

**How it shows:** After a `Release` past the end of the caller's own stream, its replicas say that it waits for `seamgrid recover`, and aren't
`safe_to_stop`, until it is deleted. Other streams go on. No shipped client sends that.

**Cause:** The client is the proposer, so replicas take its word for what a quorum has, and can't tell a lie from what a restore leaves.

**What was tried:** Ignoring a release past the replica's own cursor. That passed the script, but a `SaveCursor` past the end did the same after a restart,
and by reading so can a `Commit` of entries that only one replica has. It was taken out again. A real fix has replicas check each claim with their peers, which is a new protocol.

**Script:** `a_false_release_makes_no_node_unhealthy`.
