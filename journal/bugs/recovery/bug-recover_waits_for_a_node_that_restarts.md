# `recover` saw no need while the node that had more was restarting

**Found by:** a model, as an untested lead from work on restores.

**How it showed, and why:** A node that had missed a recovery returned with the only copy of a stream. `recover` waited for it to settle, but
a node restarts to take another history's catalog, and is silent for a moment. If `recover` asked just then, it took the node for absent, and said that the
cluster needed no recovery: 4 of 48 runs that began as the node started. Nothing was lost, and a second run brought the stream back.

**Fix:** `recover` goes on waiting, within its usual limit, for a node that has answered and then falls silent. That gave 0 of 48. Of a node that is
silent throughout, or never settles, nothing can be known, so the verdict then names it and asks for another run.

**Test:** `Recovery.WaitsForANodeThatRestartsWhileItLooks`.

**Cost:** If a node dies while `recover` looks, that takes up to 20 s longer.

**A second lead, which was no bug:** A node never forgets, until it restarts, the revoked certificates that it has heard of from others, not even after a recovery. Each of those
was revoked or replaced in this cluster, a new certificate never has an old one's name, and a recovery is meant to revive none. So it refuses only
what should be refused. This was read, not run.
